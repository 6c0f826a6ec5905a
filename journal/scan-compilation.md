# Getting the scan compiled

Until C2 compiles it, Vector API code allocates an object per operation. On two cores of a busy host, a cold JVM took 3.1 to 4.2 s
for a 51-million-reading query that later takes 0.15 s.

The compilation log showed why: 352 of 688 C2 tasks, and 3.2 of 6.8 s, were the Vector API's own fallback methods. They become hot
while the kernels are interpreted, and queue ahead of them. The kernels themselves compile in under 50 ms each.

| Option | First query, two or more runs |
|---|---|
| Defaults | 3.1 to 5.4 s |
| All compile thresholds x 0.1 | 2.9, 3.8 s |
| Kelvin's thresholds x 0.05 | 2.6, 3.4 s |
| That, with the Vector API's thresholds x 30 / x 1,000 | 2.8, 2.9 s / 3.6, 4.1 s |
| Vector API methods excluded from C2 as roots | 4.1, 4.3 s |
| No tiered compilation | 2.8, 4.0 s |
| Blocking compilation | 5.7, 6.2 s |
| **`ScanWarmup` first (4 to 7 s)** | **0.3 to 1.3 s** |

No flag was clearly better than the noise of that method. `ScanWarmup` scanned a generated tile until a round stopped allocating.
[jit-warm-up.md](jit-warm-up.md) has its successor, and the flags that did help once there was a warm-up to measure them with.

## Boxing that persists

In about half of all JVM starts, the decoder kept allocating 12 to 30 bytes a reading after C2, at half the speed, until an
unrelated deoptimization. An allocation profile traced it to a one-line method that returned a vector and had not been inlined.
No vector or mask crosses a method boundary in the scan, which is why some kernels repeat a few lines.

After 6,600 random queries in one JVM, the benchmark queries allocated 0.1 to 0.2 bytes a reading (three JVMs; AVX-512 and AVX2): that
is the per-chunk plan and buffer slices. With 128-bit vectors on x86 the results are the same but some operations box, and a
reading takes 10 to 80 ns. ARM was not measured.
