# Hosts with no agent kept the only one from sweeping

Found by a model that tested leads from earlier reports.

**How it showed.** No manager ran, and 63 of 64 agents had been stopped for an upgrade while their workers beat. A fenced host's blocks were not free after 14 s.

**Cause.** Agents drew lots to sweep, with odds set by how many hosts were beating. So the one agent swept at one look in eight.

**Fix.** The lots are gone. An agent takes a turn by CAS, as those of large clusters already did, and one that is alone always gets it. It costs two round trips before a sweep.

**Test.** `AgentTest.SweepsAloneThoughManyHostsBeatWithNoAgent`.
