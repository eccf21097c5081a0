# A worker that woke cut the next restart's grace to 5 s

- **Found by** a model that checked histories.
- **How it showed.** A worker stood in for a stopped agent, and was paused through the next agent's whole life. That agent stopped too, and recorded 60 s of grace because of the pause.
  The worker then woke and exited. The host was fenced 5 s later, and a healthy sibling lost its claims.
- **Cause.** The worker still stood in for the first agent, and stored its 5 s over the 60. The sibling had not been told to beat.
- **Fix.** The device lets a worker's store only lengthen the grace. An agent can still shorten it. The rule is in the device because no worker can know that its task is out of date, and so it also covers workers of 0.3.0.
- **Cost.** A comparison for each word stored to the control area. A device of 0.3.0 keeps the fault.
- **Test.** `Grace.IsLengthenedByAWorkerAndShortenedOnlyByTheAgent`.
