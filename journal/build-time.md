# Compiling the commands

Each command has a file of its own, and each includes CLI11, which is all templates in headers. The project
must build on 2 cores, and CI builds it four times. CPU time of g++ 12 for `src/tools/cli/init.cc`, one run each on a
busy machine:

| Option | Seconds |
|---|---|
| `-O3` | 9.5 |
| `-O0` | 6.8 |
| `-O0` with a precompiled header (CLI11, nlohmann-json, fmt) | 5.4, after 10.4 to make the 143 MB header |

I expected the precompiled header to win by far. It saves 1.4 s a file, so it pays only from the eighth file
on, holds up all of them while it is made, needs ccache's checks loosened, and cannot be read by clang-tidy.

I first chose `-O0` for `src/tools/cli` alone, thinking that commands only parse and print. That was wrong. The linker
keeps the first copy of each template and inline function, and the commands' objects come first, so their
unoptimized copies replaced the daemons' own. A profile of `tenure-bench`, built the same way, showed a call to
`time_since_epoch` taking 1% of the time.

Chosen: the same flags everywhere, and ccache.
