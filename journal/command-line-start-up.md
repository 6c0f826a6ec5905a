# Start-up of the command line

## Problem

Twelve `kelvin query` processes share 16 cores with the cluster, and all must end within about 2 s. Every 100 ms of CPU in
one process is then 4% of the machine. The goal was 150 ms of wall time for a small query. **It was missed:** the median is
about 190 ms, including the query itself.

All figures are from JDK 25 on a shared 32-core virtual machine with a load average of 2 (first table) to 48. Variants ran
alternately, so compare within a table only.

## Libraries

Medians of 10 runs of a program that does only the one thing; Serial GC, C1 only.

| Program | Wall / CPU, ms | With an AOT cache |
|---|---|---|
| Nothing | 46 / 65 | 53 / 76 |
| picocli with annotations, 10 options | 276 / 515 | 250 / 507 |
| picocli's programmatic API | 188 / 269 | 161 / 278 |
| One GET with `java.net.http` | 547 / 938 | 300 / 644 |
| One GET with `HttpURLConnection` | 114 / 162 | 83 / 134 |
| One GET on a plain socket | 101 / 132 | 80 / 119 |

The guess was that the cache would make picocli cheap. It does nothing for it: picocli is Java 5 bytecode, which JDK 25
leaves out of the cache ("Old class has been linked"). Commons CLI replaced it. A hand-written HTTP client would save 3 ms
of wall time over `HttpURLConnection`, which does not pay for its code.

## The real command

The smallest public query on 32 x 32 granules, medians of 15 to 21 runs.

| Step | Wall / CPU, ms | Page faults |
|---|---|---|
| AOT cache, C1 only, 54 jars on the class path | 240 / 461 | 9,958 |
| 6 jars, no replayed profiles, one compiler thread, `-Xms24m` | 185 / 267 | 6,323 |
| The same through the checkout's script, which looks for changed sources | 200 / 273 | 6,572 |
| Later series: before and after `Double.parseDouble` replaced Jackson's conversion | 207 / 293 and 191 / 261 | 6,331 and 6,085 |

- `HttpURLConnection` asks `ServiceLoader` for URL handlers, which opens every jar, cached classes or not. `strace` showed it.
- The cache replays its training profile, so the JIT compiles eagerly for a process that is about to exit.
- Jackson's double parser links method handles that the cache does not hold: 18 ms in a profile.

Each option by itself, added in turn, on `kelvin --version` at a load average of 48:

| Options | CPU, ms |
|---|---|
| No cache | 267 |
| The cache | 286 |
| and `-XX:ArchiveRelocationMode=0` | 252 |
| and `-XX:-AOTReplayTraining` | 203 |
| and `-XX:CICompilerCount=1` | 171 |
| and a small initial heap | 165, with 1,000 fewer page faults |

## Tried and dropped

Against 182 / 263 ms:

| Option | Wall / CPU, ms |
|---|---|
| `-XX:CompileThresholdScaling=5`, and 20 | 205 / 258, and 214 / 253 |
| `-XX:-Inline` | 204 / 289 |
| `-XX:-AOTCacheParallelRelocation` | 191 / 257 |
| `-XX:ArchiveRelocationMode=0` | 196 / 257; in another series it saved 24 ms of CPU, not worth losing address randomization |

`-Xint`, transparent huge pages and `-XX:-UseContainerSupport` gained nothing either.

What remains in a profile: the JVM itself and C1, about half; `BigDecimal`'s static initializer, which Jackson triggers,
15 ms; the service lookup, 10 ms. A hand-written JSON parser would remove the 15 ms, and was rejected to keep parsing in a
library. A result of 78 MB in 126 files raises the CPU time to about 600 ms.

## Training

The cache is recorded in a child JVM that runs a real `kelvin query` against canned replies. It needs no cluster, so the
first command of an installation can make it.

## Ingest

The tile encoder uses the Vector API. `--add-modules` prints a warning that no option silences, so the module is loaded at
run time instead, by the commands that need it.

Vector code is very slow until C2 has compiled it, and running it on every core takes the CPU from C2. For 150 granules of
512 x 512 on 16 cores, medians of 3:

| Encoding threads | Wall, s | CPU, s |
|---|---|---|
| All from the start | 5.7 | 58.7 |
| Two, and one more per finished tile (chosen) | 4.1 | 21.3 |
| Two, and one more per four tiles | 4.0 | 21.0 |
