# `--since` misread a time of day with a zone, and a POSIX `TZ`

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** West of Greenwich, `01:55Z` meant a day too early. Under `TZ=JST-9`, local times were read as UTC.
- **Cause.** The local date was put before any time of day, and Abseil knows only zones that have a file.
- **Fix.** It takes the latest such time that is not in the future, and the C library converts local times.
- **Cost.** None.
- **Test.** `src/device/log/text_test.cc`, `Time.FollowsAnyZoneThatTheCLibraryKnows`.
