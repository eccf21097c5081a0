# Compiling the commands

Each command has a file of its own, and each includes CLI11, which is all templates in headers. The project
must build on 2 cores, and CI builds it four times. CPU time of g++ 12 for `src/cli/init.cc`, one run each on a
busy machine:

| Option | Seconds |
|---|---|
| `-O3` | 9.5 |
| `-O0` | 6.8 |
| `-O0` with a precompiled header (CLI11, nlohmann-json, fmt) | 5.4, after 10.4 to make the 143 MB header |

I expected the precompiled header to win by far. It saves 1.4 s a file, so it pays only from the eighth file
on, holds up all of them while it is made, needs ccache's checks loosened, and cannot be read by clang-tidy.
Chosen: `-O0` for `src/cli` alone. Work that takes time belongs in a component, which is optimized.
