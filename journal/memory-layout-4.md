# One migration of the device's memory for 0.5.0

**The problem.** The quorum, 64 devices and the cache's hints each need stored state that layout 3 lacks. Three migrations would mean three
versions that every later release must open, and none of the first two would ever have been released.

**The plan.** 0.5.0 has one new layout, 4, which stays open to additions until the release.

- Nothing moves. What hosts or managers load goes at the end of the annex, which has 8 MiB and uses 1.3. What only the device knows goes at the end of
  the superblock, of a head's notes or of its tokens. What is larger, as the hints may be, goes after the annex in the file.
- Zeros mean "as layout 3 left it". So the migration writes the version and nothing else, and a kill in it is harmless.
- Whatever has an entry for each device has 64, from the start.
- A field that is no longer used keeps its place, and is not given another meaning.

**Not chosen.** 0.4.0 added fields to layout 3 and kept its number, so that a device could go back to 0.3.0. That is safe only while an older server
can ignore the new fields. One that ignored the quorum's would serve by an old policy, so the version must shut it out.
