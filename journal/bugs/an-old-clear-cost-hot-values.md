# An old clear made the next request for blocks cost hot values

**Found** by a tester, in plain use, before any release had it. Six seconds after a clear of an unrelated, empty namespace, a request for 60 blocks cost 244 of 1,024 hot values, while 5,460 cold ones stayed. With no clear it cost none.

**Cause.** No value may move for 2 s after a clear, and meanwhile a keeper pays with whole blocks. The index only counts clears, and the keeper dated one when it first looked at the count. It looked only when it wanted to move values, so every clear seemed new just then.

**Fix.** It looks at each tick. A restarted keeper still waits 2 s if there has ever been a clear, since one may be under way.
