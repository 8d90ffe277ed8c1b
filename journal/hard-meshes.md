# The main job on the meshes where it stalls

## The questions

A campaign that keeps 200 cores busy for half an hour takes three hours on 32, so one machine cannot answer these for 25 meshes.

1. Which meshes miss 30 minutes at full size, before and after the changes, and do their runs or their solver jobs set the time?
2. Where does the time of a hard mesh go on 200 real workers, with the leader and the log, which `RoundBenchmark` omits?
3. Which listing holds the meshes that need 20,000 to 100,000 CPU s, and do they end at all?
4. Do tens of thousands of new differential cases agree after the changes? They take two hours on the cores that are free here.
