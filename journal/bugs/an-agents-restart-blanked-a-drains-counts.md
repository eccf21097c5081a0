# An agent's restart blanked a keeper's report of drains

- **Found by** a model that tested restarts beside drains.
- **How it showed.** A drain dropped 144 values, and the agent was restarted. The next drain dropped 24, and said 168.
- **Cause.** The report lies at the end of the keeper's name on each device. A new agent stores every worker's name again, and the keeper repeated its report for only 10 s after a change. So the command counted from 0, and the next change brought the old sum back. A fence opens the slot anew, with the same effect.
- **Fix.** An agent leaves that part of an inherited keeper's name alone. A keeper that has something to report repeats it whenever its credentials or devices change.
- **Not chosen.** Repeating it for ever would write to every device's log from every host that has ever been in a drain. And alone it leaves a gap just after the restart, when a script would begin its next drain.
- **Cost.** None that was measured. After a fence the report is back within a tick of the keeper's new credentials.
- **Test.** `test_a_drains_counts_outlast_a_restart_of_the_agent_and_a_fence`.
