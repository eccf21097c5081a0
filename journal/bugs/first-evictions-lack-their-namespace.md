# A namespace's first evictions were counted as `(other)`

**Cause:** the keeper knows only a namespace's id. A user told the agent its name up to 100 ms after its first call had returned, and a scrape could come between.

**Fix:** a user names the namespace when a set begins, since one batch can take seconds. The agent keeps unnamed evictions until the name comes, or until a scrape at least 10 s later.

Those of a namespace whose users all end before any scrape still have no name, and its sets are not counted either. Sending the name to the keeper would mend that, but needs a new request.
