# K700: the optimizing compiler loses an object, and a polar footprint query fails

- **Found by** CI, in `test_footprints_cover_the_pole`. An independent tester (a model) traced it; case `answers/01`.
- **How it showed.** One of a process's first polar footprint queries failed with a `NullPointerException` in `(isEntry ? entries : exits).add(...)`, whose operands are both new objects.
- **Cause.** C2 of Temurin 25.0.3 miscompiles the scalar replacement of a merged allocation. Each row counts new JVMs that ran `InvertedLobes.hasInvertedLobe` of release 0.6.0 for 0.7 s on polar footprints:

  | Options | JVMs that threw |
  |---|---|
  | A compute node's | 125 of 200 |
  | The same with `-XX:-ReduceAllocationMerges` | 0 of 200 |
  | With `-XX:+UseProfiledLoopPredicate` | 20 of 40 |
  | With `-XX:-DoEscapeAnalysis`, `-XX:-EliminateAllocations`, `-Xbatch` or `-XX:FreqInlineSize=325` | 0 of 40 each |
  | The JDK's defaults | 0 of 40 |

  OpenJDK has fixed other exceptions of this kind, such as [8347718](https://github.com/openjdk/jdk/pull/23312). Whether this one is known was not established.
- **Wrong guess.** A loop over random self-intersecting polygons never threw, in 84 JVMs. The profile has to be that of real footprints.
- **Fix.** Every node, every command and the Java tests run with `-XX:-ReduceAllocationMerges`. The other options only hide this instance or cost far more, and the same defect could give a wrong value elsewhere.
  The method is unchanged, so that its test keeps showing whether the option works. The reporter of an exhausted heap runs without C2.
- **Cost.** On the 12 public queries from memory, in three alternating runs on an idle machine, the median round took 3.94, 4.14 and 3.98 s against 3.66, 3.93 and 3.83 s: 4% more, although single rounds ranged
  from 3.2 to 4.4 s. The compute nodes took 43.2, 45.3 and 39.9 CPU-seconds against 42.2, 44.5 and 43.5. The results had the same bits.
- **Test.** `MiscompilationTest`.
