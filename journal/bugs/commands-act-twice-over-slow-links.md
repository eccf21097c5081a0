# A ban and a fence still acted twice over a slow link

- **Found by** a model that tried the fixes of the quorum.
- **How it showed.** A ban from 0.2 s away came back over a complete unban. A fence ended a second incarnation on a device 0.7 s away, which 0.5.0 did not.
- **Cause.** The ban counted as having acted only once it had read its own word back. The fence dated its start by the reading before, and so took the managers' fence for an earlier one.
- **Fix.** The ban counts from before it writes. The fence dates its start as early as it can have been.
- **Cost.** A fence can spare a device that was away at first, if that has a rival's equal order from less than one reading before the command began.
- **Tests.** `ActingOnce.ABanThatHasYetToSeeItselfAct*` and `AFenceThatAnotherBrings*`.
