# Every run on the way to 0.3.0

Lines are those of `benchmarks.machines report` and `benchmarks.front`, shortened. Latencies are median/p99. Every count was right unless a line says NO SCORE. `old` is 0.2.0.

| Group | Machines |
|---|---|
| `three`, `six`, `bad` | 3, 6 and 6 with four cores and two nodes |
| `few`, `many`, `big` | 3, 24 and 96 with two cores and one node. No replay, and senders, streams and queries in proportion. |
| `long` | 10 with four cores and one node |

| Round | `new` | Seconds | What it showed |
|---|---|---|---|
| r0, r1 | | 30 or 40 | These machines are slower than those of 0.2.0's page. The run of 800,000 shared a generator with another job, and is void. |
| r2 | `5fba664` | 30 | At its limit a machine gives 1.75 cores to Kestrel, 1.3 to the tunnel, and idles 0.6. Nodes wait for a core half of the time. |
| r3 | `f3e6997` | 30 | Without reserved roles, 24 machines were slower than before. |
| r4, r5 | `815f322`, `6e10105` | 30 | Replays starved on busy machines. `nospare` runs steps at nice 5, not at idle priority. |
| r6 | `50f32dc` | 30 | One generator's host withheld 30% of its CPU, which spoiled `many`. I then left out two such generators; no cluster machine was replaced. |
| r7 | `6be25d4` | 30 | 24 machines carry 1.2 million again. `nice0`, serving at normal priority, gained nothing. |
| r8, r9 | `b5eedce` | 30 to 60 | Relays cut packets by a third, and lose. |
| l1 | `1075aba` | 1,800 | |
| f | `ae5fdc0` | 60; 40 with a freeze; 240 for `bad` | The final round. Its second half ran beside 250 more machines of another test, and both versions were slower than in earlier rounds. I can't show that this was the cause. |

Runs that gave no result are left out below: those whose time for the check was too short or that started late, and `new` with all busy dashboards on `few` in r5 and r6, which never finished.

## Separate machines

```
r0-three-0-old-400: 400328 of 399998, freshness 172.0/559.9 ms, 96056/CPU-s, ack 163.7/522.0 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 10.9 ms, replayed 2752525/s
r0-three-1-old-600: 583208 of 600004, freshness 941.8/3126.8 ms, 107942/CPU-s, ack 869.4/2944.7 ms, refused 0.458%, streams moved 23 broken 0 silent 0, late 12.7 ms, replayed 2759132/s
r1-six-0-old-dash: 410598 of 400000, freshness 2745.6/4096.0 ms, 41237/CPU-s, ack 2585.7/3819.0 ms, refused 0.1784%, streams moved 141 broken 215 silent 0, late 5.5 ms, replayed 919701/s, polls 24000/s p99 343.0 ms refused 0 failed 0
r1-six-1-old-peakfreeze: 1105755 of 1200000, freshness 3896.2/5989.5 ms, 115728/CPU-s, ack 3743.4/5754.6 ms, refused 1.0551%, streams moved 2038 broken 0 silent 0, late 14.7 ms, replayed 395250/s, freeze 6359.8 then 6359.8 ms
r2-few-0-new-300: 293231 of 300012, freshness 1296.9/2181.5 ms, 103530/CPU-s, ack 1116.3/1840.4 ms, refused 0.4537%, streams moved 20 broken 0 silent 0, late 14.6 ms
r2-few-1-new-450: 277658 of 449995, NO SCORE (pending events unsaved), freshness p99 by interval [9393.3, 15958.6, 18915.8], ack 12679.7/18541.3 ms, refused 4.0342%, streams moved 10 broken 0 silent 0, late 32.7 ms
r2-few-2-old-300: 280615 of 300012, freshness 1221.4/2664.5 ms, 107681/CPU-s, ack 1094.2/2386.9 ms, refused 1.2768%, streams moved 0 broken 0 silent 0, late 22.8 ms
r2-many-0-new-1200: 1193195 of 1200018, freshness 860.7/2484.3 ms, 68540/CPU-s, ack 818.7/1310.0 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 13.2 ms
r2-many-1-new-2400: 795962 of 2400011, NO SCORE (pending events unsaved), freshness p99 by interval [49402.4, 41999.6, 31817.0], ack 20491.3/21541.9 ms, refused 1.0987%, streams moved 433 broken 3627 silent 64, late 190.1 ms
r2-many-2-old-1200: 1259395 of 1200011, freshness 339.6/1896.5 ms, 76292/CPU-s, ack 218.7/1377.1 ms, refused 0.0%, streams moved 11702 broken 267 silent 139, late 12.3 ms
r2-six-0-new-peak: 993080 of 1200000, NO SCORE (pending events unsaved), freshness p99 by interval [3935.4, 6233.9, 8248.2], ack 4953.0/7767.9 ms, refused 0.0236%, streams moved 2 broken 0 silent 0, late 15.9 ms, replayed 1846663/s
r2-six-1-new-dash: 399646 of 400000, freshness 1310.0/2560.0 ms, 40021/CPU-s, ack 1138.8/2075.1 ms, refused 0.0%, streams moved 1 broken 0 silent 0, late 6.0 ms, replayed 807853/s, polls 24000/s p99 449.3 ms refused 0 failed 0
r2-six-2-new-std: 399396 of 399983, freshness 135.3/289.4 ms, 50796/CPU-s, ack 78.9/206.0 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 10.6 ms, replayed 4763761/s
r3-few-0-new-200: 199274 of 200000, freshness 155.7/576.9 ms, 94234/CPU-s, ack 81.3/398.5 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 11.0 ms
r3-few-1-old-200: 199994 of 200004, freshness 168.6/618.8 ms, 108870/CPU-s, ack 151.1/486.8 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 10.2 ms
r3-many-0-new-1200: 1205591 of 1200026, freshness 1363.4/2585.7 ms, 63208/CPU-s, ack 1323.1/2159.8 ms, refused 0.0%, streams moved 1 broken 27 silent 0, late 13.7 ms
r3-many-1-new-900: 901663 of 900012, freshness 182.7/860.7 ms, 49540/CPU-s, ack 162.0/467.7 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 10.6 ms
r3-six-0-new-dash: 393822 of 400000, freshness 1197.2/2691.2 ms, 38176/CPU-s, ack 1072.5/2270.5 ms, refused 0.0%, streams moved 101 broken 97 silent 0, late 5.9 ms, replayed 977002/s, polls 24000/s p99 511.7 ms refused 0 failed 0
r3-six-1-old-peak: 1044670 of 1200000, freshness 4055.2/7170.7 ms, 101303/CPU-s, ack 3935.4/6958.8 ms, refused 0.1286%, streams moved 37 broken 0 silent 0, late 13.7 ms, replayed 2601528/s
r3-six-2-new-peak: 1206130 of 1200000, freshness 394.6/1271.2 ms, 108371/CPU-s, ack 278.0/755.8 ms, refused 0.0%, streams moved 14 broken 0 silent 0, late 11.1 ms, replayed 2481472/s
r3-six-3-new-std: 399601 of 400002, freshness 136.7/280.8 ms, 51176/CPU-s, ack 84.6/167.0 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 10.9 ms, replayed 4977272/s
r3-three-0-new-600: 598450 of 600007, freshness 371.6/970.4 ms, 107545/CPU-s, ack 212.2/516.9 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 11.8 ms, replayed 2612723/s
r3-three-1-old-600: 599480 of 600020, freshness 419.0/913.9 ms, 113977/CPU-s, ack 261.8/618.8 ms, refused 0.2513%, streams moved 0 broken 0 silent 0, late 11.3 ms, replayed 1788713/s
r3-three-2-new-400: 398760 of 399973, freshness 142.3/313.5 ms, 89016/CPU-s, ack 84.6/203.9 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.4 ms, replayed 4766319/s
r3-three-3-old-400: 399275 of 400003, freshness 163.7/360.6 ms, 102378/CPU-s, ack 160.4/275.3 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.8 ms, replayed 3960198/s
r4-few-1-old-260: 246542 of 259992, freshness 2293.3/3353.5 ms, 96406/CPU-s, ack 2181.5/3064.9 ms, refused 1.9199%, streams moved 0 broken 0 silent 0, late 28.2 ms
r4-few-2-new-320: 300777 of 319993, freshness 1840.4/2829.2 ms, 113060/CPU-s, ack 1648.7/2585.7 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 52.3 ms
r4-many-1-old-1200: 1200882 of 1199999, freshness 4806.6/6359.8 ms, 64810/CPU-s, ack 4664.6/5697.3 ms, refused 1.3127%, streams moved 12193 broken 1042 silent 634, late 20.9 ms
r4-many-2-new-1500: 997889 of 1499981, NO SCORE (pending events unsaved), freshness p99 by interval [13599.1, 14879.7, 15799.8], ack 13735.7/15487.0 ms, refused 0.4136%, streams moved 0 broken 0 silent 0, late 23.8 ms
r4-six-0-new-dash: 397768 of 400000, freshness 289.4/970.4 ms, 39082/CPU-s, ack 241.7/726.1 ms, refused 0.0%, streams moved 4 broken 0 silent 0, late 8.1 ms, replayed 126034/s, polls 24000/s p99 453.8 ms refused 0 failed 0
r4-six-1-new-dashreval: 399007 of 400000, freshness 249.1/697.7 ms, 35719/CPU-s, ack 210.1/576.9 ms, refused 0.0%, streams moved 19 broken 0 silent 0, late 7.4 ms, replayed 237058/s, polls 24000/s p99 390.6 ms refused 0 failed 0
r4-six-2-new-peak: 1060407 of 1200000, NO SCORE (pending events unsaved), freshness p99 by interval [4014.9, 5584.5, 7924.8], ack 3974.9/7463.3 ms, refused 0.0%, streams moved 60 broken 0 silent 0, late 15.6 ms, replayed 2795/s
r4-three-1-new-800: 671769 of 799951, freshness 5312.2/7846.0 ms, 125463/CPU-s, ack 5155.2/7538.3 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 15.6 ms, replayed 17728/s
r4-three-2-old-800: 637107 of 800022, freshness 5754.6/12182.5 ms, 112643/CPU-s, ack 5584.5/12061.3 ms, refused 2.0359%, streams moved 0 broken 0 silent 0, late 16.1 ms, replayed 1075192/s
r5-bad-0-new: 400002 of 400000, freshness 162.0/704.7 ms, 55739/CPU-s, ack 97.3/677.1 ms, refused 0.0285%, streams moved 1807 broken 0 silent 0, late 17.2 ms, replayed 6946728/s, delay 771.1 then 298.2 ms, disk 319.8 then 316.6 ms, freeze 1584.1 then 444.9 ms, loss 491.6 then 491.6 ms, cpu 444.9 then 382.9 ms, zone 1296.9 then 449.3 ms
r5-few-1-new-alone: 99987 of 100000, freshness 130.0/227.6 ms, 71504/CPU-s, ack 53.4/124.9 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.9 ms
r5-few-2-old-readers: 34779 of 100000, NO SCORE (pending events unsaved), freshness p99 by interval [74998.7, 64999.9, 54999.8], ack 20697.2/22646.4 ms, refused 15.0559%, streams moved 2438 broken 71300 silent 68286, late 33.7 ms, polls 406/s p99 20287.4 ms refused 206 failed 707619
r5-many-0-new-1200: 1025065 of 1200019, freshness 5207.0/7463.3 ms, 64820/CPU-s, ack 5155.2/7463.3 ms, refused 0.0981%, streams moved 0 broken 0 silent 0, late 18.1 ms
r5-many-1-new-900: 862466 of 900000, freshness 256.7/1733.3 ms, 56907/CPU-s, ack 272.5/1733.3 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 18.7 ms
r5-many-2-old-900: 906454 of 900007, freshness 229.9/697.7 ms, 59916/CPU-s, ack 168.6/406.6 ms, refused 0.1882%, streams moved 8427 broken 10 silent 0, late 14.1 ms
r5-three-0-6e10105-600: 604823 of 600023, freshness 267.1/818.7 ms, 115468/CPU-s, ack 186.4/663.7 ms, refused 0.0%, streams moved 5 broken 0 silent 0, late 9.3 ms, replayed 343157/s
r5-three-1-nospare-600: 556845 of 599977, freshness 1750.7/3490.3 ms, 107189/CPU-s, ack 1584.1/3222.0 ms, refused 0.0317%, streams moved 25 broken 0 silent 0, late 10.5 ms, replayed 711/s
r5-three-2-6e10105-600: 608238 of 600000, freshness 486.8/1377.1 ms, 111617/CPU-s, ack 280.8/1197.2 ms, refused 0.0642%, streams moved 4 broken 0 silent 0, late 9.0 ms, replayed 174/s
r5-three-3-nospare-600: 604680 of 600005, freshness 501.6/1173.5 ms, 116524/CPU-s, ack 336.2/886.9 ms, refused 0.0079%, streams moved 11 broken 0 silent 0, late 9.0 ms, replayed 9/s
r6-few-1-new-300: 296563 of 299993, freshness 295.2/1061.8 ms, 129259/CPU-s, ack 223.1/794.5 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 29.0 ms
r6-few-2-new-250: 250140 of 250003, freshness 272.5/835.3 ms, 114796/CPU-s, ack 177.3/625.0 ms, refused 0.0%, streams moved 2 broken 0 silent 0, late 16.1 ms
r6-many-0-new-1200: 1124376 of 1199974, NO SCORE (pending events unsaved), freshness p99 by interval [11134.0, 13735.7, 13599.1], ack 343.0/13599.1 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 3189.9 ms
r6-many-1-old-1200: 945507 of 1200018, freshness 10591.0/24288.4 ms, 53268/CPU-s, ack 10381.2/13463.7 ms, refused 0.0005%, streams moved 11677 broken 1954 silent 1336, late 59.6 ms
r6-many-2-new-1500: 1270141 of 1500012, NO SCORE (pending events unsaved), freshness p99 by interval [20697.2, 49402.4, 39646.4], ack 4178.7/20697.2 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 3353.5 ms
r6-many-3-new-900: 897039 of 899958, freshness 210.1/2386.9 ms, 65020/CPU-s, ack 182.7/2363.2 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 148.1 ms
r6-six-0-new-dash: 398676 of 400000, freshness 256.7/704.7 ms, 36293/CPU-s, ack 218.7/571.2 ms, refused 0.0%, streams moved 7 broken 0 silent 0, late 7.7 ms, replayed 310881/s, polls 24000/s p99 449.3 ms refused 0 failed 0
r6-six-1-new-peak: 1006557 of 1200000, freshness 4178.7/8671.1 ms, 95738/CPU-s, ack 4137.1/8584.9 ms, refused 0.0%, streams moved 7 broken 0 silent 0, late 16.9 ms, replayed 2002/s
r6-six-2-old-peak: 849963 of 1200000, freshness 9583.1/12553.5 ms, 73953/CPU-s, ack 9393.3/12304.9 ms, refused 2.3898%, streams moved 278 broken 0 silent 0, late 19.3 ms, replayed 1679310/s
r6-six-3-new-std: 399913 of 400003, freshness 154.1/278.0 ms, 62421/CPU-s, ack 98.3/195.9 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 11.7 ms, replayed 6361350/s
r6-three-0-new-700: 653553 of 700006, freshness 2435.1/4306.0 ms, 117736/CPU-s, ack 2316.4/4137.1 ms, refused 0.0%, streams moved 14 broken 0 silent 0, late 11.1 ms, replayed 142571/s
r6-three-1-old-700: 716518 of 699994, freshness 600.5/1648.7 ms, 136618/CPU-s, ack 419.0/1363.4 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.8 ms, replayed 3531260/s
r6-three-2-new-850: 691732 of 849972, freshness 6296.5/10175.7 ms, 123826/CPU-s, ack 6171.9/10074.4 ms, refused 0.0%, streams moved 34 broken 0 silent 0, late 14.3 ms, replayed 31/s
r6-three-3-new-600: 607750 of 600002, freshness 272.5/1233.7 ms, 121267/CPU-s, ack 210.1/1051.3 ms, refused 0.0%, streams moved 3 broken 0 silent 0, late 8.9 ms, replayed 818825/s
r7-few-0-new-readers: 14097 of 99990, NO SCORE (pending events unsaved), freshness p99 by interval [74999.8, 65000.0, 55000.0], ack 21115.3/33784.4 ms, refused 7.3423%, streams moved 2289 broken 65811 silent 42110, late 59145.5 ms, polls 0/s p99 71521.6 ms refused 102 failed 719898
r7-few-1-new-halfreaders: 81998 of 100008, freshness 932.4/6296.5 ms, 31993/CPU-s, ack 371.6/5812.4 ms, refused 0.3046%, streams moved 883 broken 348 silent 256, late 343.0 ms, polls 7638/s p99 18356.8 ms refused 24 failed 130842
r7-few-2-new-300: 301209 of 300002, freshness 353.5/1323.1 ms, 132206/CPU-s, ack 168.6/960.8 ms, refused 0.0109%, streams moved 1 broken 0 silent 0, late 9.1 ms
r7-many-0-new-1200: 1192227 of 1200015, freshness 239.3/778.8 ms, 74412/CPU-s, ack 212.2/740.8 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 10.9 ms
r7-many-1-old-1200: 1108383 of 1199992, freshness 4903.7/10175.7 ms, 64331/CPU-s, ack 4711.5/8084.9 ms, refused 0.0%, streams moved 11772 broken 1693 silent 1164, late 15.3 ms
r7-many-2-new-1500: 1452913 of 1500008, freshness 677.1/1768.3 ms, 85253/CPU-s, ack 657.0/1537.3 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 10.6 ms
r7-many-3-new-900: 899389 of 899981, freshness 177.3/431.7 ms, 66268/CPU-s, ack 134.0/406.6 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 8.7 ms
r7-six-0-6be25d4-dash: 400250 of 400000, freshness 298.2/1221.4 ms, 37934/CPU-s, ack 232.2/1127.5 ms, refused 0.0%, streams moved 107 broken 0 silent 0, late 7.8 ms, replayed 1277488/s, polls 24000/s p99 786.6 ms refused 0 failed 0
r7-six-1-nice0-dash: 399864 of 400000, freshness 1072.5/2034.0 ms, 37366/CPU-s, ack 1030.5/1822.1 ms, refused 0.0%, streams moved 256 broken 0 silent 0, late 7.8 ms, replayed 743064/s, polls 24000/s p99 711.8 ms refused 0 failed 0
r7-six-2-6be25d4-dash: 399695 of 400000, freshness 261.8/637.6 ms, 37837/CPU-s, ack 214.4/554.3 ms, refused 0.0%, streams moved 147 broken 0 silent 0, late 6.8 ms, replayed 1043849/s, polls 24000/s p99 449.3 ms refused 0 failed 0
r7-six-3-nice0-dash: 401358 of 400000, freshness 218.7/733.4 ms, 43171/CPU-s, ack 152.6/663.7 ms, refused 0.0%, streams moved 159 broken 0 silent 0, late 6.6 ms, replayed 1123335/s, polls 24000/s p99 431.7 ms refused 0 failed 0
r7-three-0-6be25d4-600: 596408 of 600048, freshness 234.6/565.5 ms, 118233/CPU-s, ack 177.3/423.2 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.4 ms, replayed 2579868/s
r7-three-1-old-600: 600088 of 599988, freshness 477.1/1127.5 ms, 114842/CPU-s, ack 343.0/886.9 ms, refused 0.0%, streams moved 17 broken 0 silent 0, late 6.9 ms, replayed 2215762/s
r7-three-2-6be25d4-600: 600293 of 600000, freshness 289.4/1258.6 ms, 113341/CPU-s, ack 225.4/1040.8 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.7 ms, replayed 1564635/s
r7-three-3-old-600: 598057 of 600007, freshness 295.2/718.9 ms, 118427/CPU-s, ack 206.0/436.0 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.4 ms, replayed 3221906/s
r8-big-0-new-1800: 1632949 of 1799994, freshness 3064.9/4711.5 ms, 30678/CPU-s, ack 3064.9/4664.6 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 11.3 ms
r8-big-1-relays-1800: 1617214 of 1800031, freshness 2915.4/4903.7 ms, 27114/CPU-s, ack 2944.7/5103.9 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 12.9 ms
r8-big-2-new-3000: 919908 of 3000023, NO SCORE (pending events unsaved), freshness p99 by interval [54598.2, 49899.0, 39251.9], ack 20287.4/21758.4 ms, refused 0.2218%, streams moved 0 broken 0 silent 0, late 75.0 ms
r8-big-3-old-1800: 2059053 of 1799996, freshness 1083.3/4392.9 ms, 46893/CPU-s, ack 1000.0/4263.1 ms, refused 0.0%, streams moved 17646 broken 189 silent 75, late 10.4 ms
r8-few-0-new-halfreaders: 100040 of 99997, freshness 496.6/1477.0 ms, 50381/CPU-s, ack 149.6/843.7 ms, refused 0.0%, streams moved 234 broken 0 silent 0, late 3.3 ms, polls 12000/s p99 2484.3 ms refused 0 failed 0
r8-few-1-new-readers: 8455 of 100000, NO SCORE (pending events unsaved), freshness p99 by interval [74999.8, 64999.5, 54998.6], ack 21541.9/22646.4 ms, refused 7.0812%, streams moved 1715 broken 130775 silent 67248, late 711.8 ms, polls 11/s p99 20085.5 ms refused 8301 failed 711375
r8-six-0-new-900: 896615 of 899986, freshness 197.9/414.8 ms, 109631/CPU-s, ack 148.1/410.7 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 11.8 ms, replayed 10654005/s
r8-six-1-new-900freeze: 896122 of 900000, freshness 267.1/980.2 ms, 109373/CPU-s, ack 232.2/913.9 ms, refused 0.0%, streams moved 1375 broken 0 silent 0, late 12.4 ms, replayed 1191123/s, freeze 1733.3 then 726.1 ms
r8-six-2-new-dash: 397326 of 400000, freshness 246.6/718.9 ms, 40045/CPU-s, ack 197.9/677.1 ms, refused 0.0%, streams moved 197 broken 0 silent 0, late 7.2 ms, replayed 1708607/s, polls 24000/s p99 379.1 ms refused 0 failed 0
r8-three-0-new-500: 499167 of 499994, freshness 206.0/410.7 ms, 113263/CPU-s, ack 158.8/357.0 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 6.7 ms, replayed 5344030/s
r8-three-1-new-400freeze: 395022 of 399994, freshness 1840.4/2664.5 ms, 103456/CPU-s, ack 1768.3/2484.3 ms, refused 0.0%, streams moved 690 broken 0 silent 0, late 11.8 ms, replayed 284203/s, freeze 2829.2 then 2829.2 ms
r8-three-2-new-700: 560997 of 700004, NO SCORE (pending events unsaved), freshness p99 by interval [5529.0, 7538.3, 10913.5, 12935.8, 15180.3, 16776.9], ack 10381.2/16609.9 ms, refused 0.0101%, streams moved 0 broken 0 silent 0, late 14.4 ms, replayed 412394/s
r9-few-0-new-250: 249346 of 249998, freshness 292.3/980.2 ms, 113005/CPU-s, ack 184.5/726.1 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 8.4 ms
r9-few-1-old-250: 248709 of 250003, freshness 827.0/1973.9 ms, 102645/CPU-s, ack 683.9/1750.7 ms, refused 0.3622%, streams moved 0 broken 0 silent 0, late 8.7 ms
r9-few-2-new-200: 199552 of 200001, freshness 190.1/637.6 ms, 107305/CPU-s, ack 93.5/419.0 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.9 ms
r9-few-3-old-200: 200107 of 200001, freshness 249.1/827.0 ms, 96709/CPU-s, ack 186.4/718.9 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.1 ms
r9-many-0-new-1200: 1194438 of 1199985, freshness 218.7/755.8 ms, 77902/CPU-s, ack 184.5/726.1 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 10.4 ms
r9-many-1-relays-1200: 1184809 of 1200010, freshness 343.0/1116.3 ms, 74980/CPU-s, ack 364.2/1127.5 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 11.8 ms
r9-many-2-new-1500: 1480901 of 1499991, freshness 904.8/1584.1 ms, 90314/CPU-s, ack 886.9/1447.7 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 9.8 ms
r9-many-3-relays-1500: 1334012 of 1500005, freshness 3222.0/5640.7 ms, 79420/CPU-s, ack 3222.0/5697.3 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 14.3 ms
r9-many-4-old-900: 896065 of 900036, freshness 190.1/394.6 ms, 72991/CPU-s, ack 143.7/301.2 ms, refused 0.0%, streams moved 8641 broken 143 silent 83, late 8.3 ms
l1-long-0-new: 400002 of 400000, freshness 136.7/264.5 ms, 65780/CPU-s, ack 69.3/249.1 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 11.2 ms, replayed 33204786/s
f-bad0-0-new-bad: 400067 of 400002, freshness 145.1/588.6 ms, 62828/CPU-s, ack 82.1/565.5 ms, refused 0.0494%, streams moved 1774 broken 0 silent 0, late 9.3 ms, replayed 10138302/s, delay 697.7 then 246.6 ms, disk 618.8 then 236.9 ms, freeze 1698.9 then 301.2 ms, loss 339.6 then 339.6 ms, cpu 256.7 then 249.1 ms, zone 1537.3 then 486.8 ms
f-bad0-1-old-bad: 399927 of 399999, freshness 214.4/1632.3 ms, 55156/CPU-s, ack 182.7/1537.3 ms, refused 0.0412%, streams moved 1797 broken 0 silent 0, late 10.0 ms, replayed 4295527/s, delay 1209.2 then 532.6 ms, disk 472.4 then 414.8 ms, freeze 3819.0 then 1127.5 ms, loss 835.3 then 835.3 ms, cpu 1040.8 then 990.0 ms, zone 2013.8 then 1896.5 ms
f-bad0-2-new-peak: 928768 of 1200023, NO SCORE (pending events unsaved), freshness p99 by interval [4526.7, 8004.5, 10913.5, 13463.7, 16776.9, 18727.6], ack 10381.2/18174.1 ms, refused 0.0009%, streams moved 0 broken 0 silent 0, late 21.3 ms, replayed 1747595/s
f-bad0-3-old-peak: 633675 of 1200005, NO SCORE (pending events unsaved), freshness p99 by interval [13329.8, 72966.5, 69999.8, 59739.9, 49899.0, 40000.0], ack 20287.4/21115.3 ms, refused 0.8678%, streams moved 36 broken 3 silent 0, late 21.7 ms, replayed 1617766/s
f-bad0-4-new-peakfreeze: 839178 of 1199968, NO SCORE (pending events unsaved), freshness p99 by interval [8331.1, 13329.8, 17814.3, 20287.4], ack 12182.5/19491.9 ms, refused 0.0%, streams moved 2081 broken 0 silent 0, late 26.0 ms, replayed 308268/s, freeze 20287.4 then 20287.4 ms
f-bad0-5-old-peakfreeze: 738002 of 1199980, NO SCORE (pending events unsaved), freshness p99 by interval [12182.5, 18915.8, 48424.2, 40000.0], ack 14440.0/21115.3 ms, refused 1.1143%, streams moved 2068 broken 50 silent 0, late 18.3 ms, replayed 16239/s, freeze 48424.2 then 48424.2 ms
f-bad0-6-new-800freeze: 796208 of 800002, freshness 406.6/2117.0 ms, 100102/CPU-s, ack 357.0/2095.9 ms, refused 0.0%, streams moved 1170 broken 0 silent 0, late 15.9 ms, replayed 985178/s, freeze 2270.5 then 2117.0 ms
f-bad1-0-old-bad: 399980 of 399999, freshness 172.0/951.2 ms, 61643/CPU-s, ack 165.3/852.1 ms, refused 0.0623%, streams moved 1755 broken 0 silent 0, late 11.0 ms, replayed 5860217/s, delay 904.8 then 364.2 ms, disk 1349.9 then 414.8 ms, freeze 1786.0 then 472.4 ms, loss 398.5 then 398.5 ms, cpu 304.2 then 295.2 ms, zone 1616.1 then 1323.1 ms
f-bad1-1-new-bad: 400007 of 400000, freshness 148.1/663.7 ms, 67912/CPU-s, ack 82.1/600.5 ms, refused 0.0346%, streams moved 1751 broken 0 silent 0, late 11.9 ms, replayed 8653516/s, delay 748.3 then 269.8 ms, disk 1209.2 then 249.1 ms, freeze 1296.9 then 246.6 ms, loss 319.8 then 319.8 ms, cpu 670.3 then 670.3 ms, zone 1584.1 then 329.6 ms
f-bad1-2-old-peak: 650053 of 1200017, NO SCORE (pending events unsaved), freshness p99 by interval [30569.4, 75944.3, 69999.9, 59998.9, 49899.0, 39251.9], ack 20287.4/20905.2 ms, refused 1.4449%, streams moved 773 broken 311 silent 0, late 22.4 ms, replayed 2004852/s
f-bad1-3-new-peak: 921778 of 1200010, NO SCORE (pending events unsaved), freshness p99 by interval [8248.2, 11822.4, 16609.9, 31187.0, 48424.2, 38861.3], ack 11822.4/20491.3 ms, refused 0.0%, streams moved 133 broken 0 silent 0, late 26.5 ms, replayed 1662164/s
f-bad1-4-old-peakfreeze: 605320 of 1199972, NO SCORE (pending events unsaved), freshness p99 by interval [15799.8, 56260.9, 49899.0, 39999.5], ack 17461.5/21541.9 ms, refused 2.6516%, streams moved 2240 broken 17 silent 0, late 21.3 ms, replayed 585063/s, freeze 56260.9 then 54598.2 ms
f-bad1-5-new-peakfreeze: 812412 of 1200002, NO SCORE (pending events unsaved), freshness p99 by interval [11023.2, 16609.9, 41264.4, 38861.3], ack 12807.1/20491.3 ms, refused 0.003%, streams moved 2089 broken 6 silent 6, late 51.3 ms, replayed 544463/s, freeze 41264.4 then 41264.4 ms
f-bad1-6-new-800freeze: 740541 of 800007, freshness 2138.3/7028.7 ms, 88544/CPU-s, ack 2095.9/6958.8 ms, refused 0.0%, streams moved 1317 broken 0 silent 0, late 25.0 ms, replayed 787701/s, freeze 7242.7 then 7242.7 ms
f-bad2-0-new-bad: 399997 of 399999, freshness 154.1/657.0 ms, 62914/CPU-s, ack 82.1/631.3 ms, refused 0.0501%, streams moved 1776 broken 0 silent 0, late 10.1 ms, replayed 9219287/s, delay 644.0 then 234.6 ms, disk 690.7 then 241.7 ms, freeze 1665.3 then 313.5 ms, loss 367.9 then 367.9 ms, cpu 283.7 then 256.7 ms, zone 1506.8 then 594.5 ms
f-bad2-1-old-bad: 389130 of 399999, NO SCORE (pending events unsaved), freshness p99 by interval [1161.8, 491.6, 463.0, 423.2, 625.0, 923.1, 444.9, 364.2, 3222.0, 582.7, 458.4, 771.1, 453.8, 419.0, 472.4, 501.6, 1698.9, 2944.7, 4572.2, 3896.2, 4306.0, 6619.4, 7690.6, 7846.0], ack 223.1/7315.5 ms, refused 0.2217%, streams moved 1819 broken 0 silent 0, late 13.3 ms, replayed 3841760/s, delay 1161.8 then 486.8 ms, disk 951.2 then 472.4 ms, freeze 3222.0 then 802.5 ms, loss 501.6 then 501.6 ms, cpu 4572.2 then 4572.2 ms, zone 7846.0 then 7846.0 ms
f-bad2-2-new-peak: 886360 of 1199998, NO SCORE (pending events unsaved), freshness p99 by interval [9874.9, 13735.7, 14879.7, 19106.0, 45150.4, 39646.4], ack 13599.1/20697.2 ms, refused 0.0008%, streams moved 95 broken 0 silent 0, late 21.9 ms, replayed 505637/s
f-bad2-3-old-peak: 848578 of 1199998, NO SCORE (pending events unsaved), freshness p99 by interval [7538.3, 14013.2, 61559.2, 59739.9, 49402.4, 39251.9], ack 13735.7/20697.2 ms, refused 1.2123%, streams moved 5 broken 14 silent 14, late 19.8 ms, replayed 2088691/s
f-bad2-4-new-peakfreeze: 1005275 of 1200000, freshness 5259.3/9207.3 ms, 109632/CPU-s, ack 5207.0/9025.0 ms, refused 0.0%, streams moved 2005 broken 0 silent 0, late 18.5 ms, replayed 664071/s, freeze 9583.1 then 9583.1 ms
f-bad2-5-old-peakfreeze: 698608 of 1199972, NO SCORE (pending events unsaved), freshness p99 by interval [10277.9, 16444.6, 45604.2, 39999.7], ack 12679.7/20905.2 ms, refused 1.6304%, streams moved 2222 broken 0 silent 0, late 18.1 ms, replayed 247346/s, freeze 45604.2 then 45604.2 ms
f-bad2-6-new-800freeze: 703011 of 799987, freshness 1221.4/7846.0 ms, 86864/CPU-s, ack 1246.1/8084.9 ms, refused 0.0%, streams moved 1231 broken 0 silent 0, late 15.6 ms, replayed 651835/s, freeze 8935.2 then 8935.2 ms
f-few-0-new-250: 249916 of 250001, freshness 259.2/904.8 ms, 116384/CPU-s, ack 167.0/670.3 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 8.4 ms
f-few-1-old-250: 245974 of 250007, freshness 631.3/1648.7 ms, 102725/CPU-s, ack 527.3/1433.3 ms, refused 2.1626%, streams moved 0 broken 0 silent 0, late 8.5 ms
f-few-2-new-250: 249911 of 249990, freshness 298.2/932.4 ms, 113039/CPU-s, ack 195.9/740.8 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.8 ms
f-few-3-old-250: 250064 of 249996, freshness 559.9/1336.4 ms, 104469/CPU-s, ack 414.8/1138.8 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 8.1 ms
f-few-4-new-250: 250083 of 250004, freshness 251.6/810.6 ms, 117880/CPU-s, ack 158.8/600.5 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.9 ms
f-few-5-old-250: 230086 of 250004, freshness 2886.4/6423.7 ms, 101605/CPU-s, ack 2718.3/6296.5 ms, refused 2.0595%, streams moved 0 broken 0 silent 0, late 10.6 ms
f-few-6-new-200: 199850 of 200001, freshness 154.1/406.6 ms, 106948/CPU-s, ack 73.5/316.6 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 8.1 ms
f-few-7-old-200: 200367 of 199999, freshness 220.9/771.1 ms, 94231/CPU-s, ack 184.5/670.3 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 8.2 ms
f-few-8-new-200: 200001 of 200001, freshness 155.7/357.0 ms, 105980/CPU-s, ack 76.5/286.5 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.8 ms
f-many-0-new-1200: 1107920 of 1199985, freshness 537.9/5365.6 ms, 72705/CPU-s, ack 537.9/5365.6 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 13.3 ms
f-many-1-old-1200: 1123761 of 1199995, freshness 4618.2/6685.9 ms, 68612/CPU-s, ack 4526.7/6553.5 ms, refused 0.0334%, streams moved 11608 broken 279 silent 50, late 13.6 ms
f-many-2-new-1200: 1201176 of 1199988, freshness 283.7/1061.8 ms, 78372/CPU-s, ack 246.6/980.2 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 11.1 ms
f-many-3-old-1200: 1038275 of 1200003, NO SCORE (pending events unsaved), freshness p99 by interval [7170.7, 8758.3, 11245.9, 13329.8, 28219.1, 28219.1], ack 7242.7/19106.0 ms, refused 0.0%, streams moved 11626 broken 310 silent 77, late 58.4 ms
f-many-4-new-1200: 1205558 of 1199990, freshness 283.7/1020.2 ms, 75622/CPU-s, ack 246.6/941.8 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 13.4 ms
f-many-5-old-1200: 881931 of 1200002, NO SCORE (pending events unsaved), freshness p99 by interval [11588.3, 12679.7, 14296.3, 50907.0, 49899.0, 39251.9], ack 12428.6/20697.2 ms, refused 0.092%, streams moved 11512 broken 907 silent 473, late 21.9 ms
f-many-6-new-1000: 996382 of 1000000, freshness 203.9/554.3 ms, 67422/CPU-s, ack 165.3/548.8 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 11.9 ms
f-many-7-old-1000: 972033 of 999998, NO SCORE (pending events unsaved), freshness p99 by interval [8166.2, 10591.0, 11588.3, 24288.4, 13329.8, 13329.8], ack 261.8/13197.1 ms, refused 0.0239%, streams moved 9664 broken 1 silent 0, late 375.3 ms
f-many-8-new-1000: 947429 of 1000004, NO SCORE (pending events unsaved), freshness p99 by interval [2013.8, 5207.0, 9776.7, 14585.1, 16776.9, 23570.6], ack 241.7/16945.5 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 786.6 ms
f-six-0-new-dash: 400153 of 400000, freshness 292.3/1072.5 ms, 38265/CPU-s, ack 244.1/852.1 ms, refused 0.0%, streams moved 99 broken 0 silent 0, late 5.7 ms, replayed 937464/s, polls 24000/s p99 511.7 ms refused 0 failed 0
f-six-1-old-dash: 309804 of 400000, NO SCORE (pending events unsaved), freshness p99 by interval [10277.9, 12679.7, 16119.0, 18174.1, 19298.0, 29666.0], ack 15487.0/19106.0 ms, refused 0.8509%, streams moved 776 broken 728 silent 14, late 8.7 ms, replayed 1159931/s, polls 24000/s p99 467.7 ms refused 0 failed 0
f-six-2-new-dash: 398624 of 400000, freshness 244.1/1419.1 ms, 40131/CPU-s, ack 186.4/1363.4 ms, refused 0.0%, streams moved 212 broken 0 silent 0, late 12.3 ms, replayed 2624809/s, polls 24000/s p99 559.9 ms refused 0 failed 0
f-six-3-old-dash: 389043 of 400000, freshness 2773.2/6685.9 ms, 36771/CPU-s, ack 2637.9/6553.5 ms, refused 0.2601%, streams moved 98 broken 435 silent 1, late 9.4 ms, replayed 1719886/s, polls 24000/s p99 375.3 ms refused 0 failed 0
f-six-4-new-dash: 350122 of 400000, freshness 4437.1/11023.2 ms, 35355/CPU-s, ack 4349.2/11023.2 ms, refused 0.0%, streams moved 168 broken 0 silent 0, late 9.9 ms, replayed 118630/s, polls 24000/s p99 818.7 ms refused 0 failed 0
f-six-5-old-dash: 272014 of 400000, NO SCORE (pending events unsaved), freshness p99 by interval [9679.4, 32136.7, 30569.4, 58557.0, 20491.3, 19687.8], ack 17814.3/20697.2 ms, refused 1.9809%, streams moved 287 broken 450 silent 0, late 11.3 ms, replayed 1199885/s, polls 24000/s p99 1506.8 ms refused 0 failed 0
f-six-6-new-dashreval: 399608 of 400000, freshness 220.9/818.7 ms, 37045/CPU-s, ack 172.0/755.8 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 6.7 ms, replayed 2964640/s, polls 24000/s p99 711.8 ms refused 0 failed 0
f-three-0-new-600: 551482 of 600003, freshness 2013.8/9393.3 ms, 105067/CPU-s, ack 1934.8/9207.3 ms, refused 0.0018%, streams moved 0 broken 0 silent 0, late 81.3 ms, replayed 1279992/s
f-three-1-old-600: 581479 of 600016, freshness 1391.0/3387.2 ms, 112334/CPU-s, ack 1221.4/3287.1 ms, refused 0.6564%, streams moved 0 broken 0 silent 0, late 7.8 ms, replayed 3171881/s
f-three-2-new-600: 563248 of 600008, freshness 2270.5/4618.2 ms, 107514/CPU-s, ack 2138.3/4526.7 ms, refused 0.0032%, streams moved 0 broken 0 silent 0, late 11.2 ms, replayed 434851/s
f-three-3-old-600: 575820 of 599989, freshness 2664.5/4263.1 ms, 109823/CPU-s, ack 2484.3/4220.7 ms, refused 0.231%, streams moved 0 broken 0 silent 0, late 9.3 ms, replayed 3472428/s
f-three-4-new-600: 602870 of 599983, freshness 349.9/1310.0 ms, 116756/CPU-s, ack 283.7/1116.3 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 8.2 ms, replayed 1669114/s
f-three-5-old-600: 557658 of 600008, freshness 1462.3/6619.4 ms, 110042/CPU-s, ack 1271.2/6423.7 ms, refused 0.0195%, streams moved 2 broken 0 silent 0, late 10.8 ms, replayed 3399728/s
f-three-6-new-500: 469878 of 500005, freshness 2560.0/4758.8 ms, 97630/CPU-s, ack 2459.6/4711.5 ms, refused 0.0%, streams moved 1089 broken 0 silent 0, late 11.1 ms, replayed 2568017/s
f-three-7-old-500: 492830 of 499988, freshness 740.8/2095.9 ms, 92570/CPU-s, ack 606.5/1934.8 ms, refused 1.6205%, streams moved 0 broken 0 silent 0, late 8.1 ms, replayed 2741300/s
f-three-8-new-500: 500464 of 500008, freshness 195.9/379.1 ms, 105221/CPU-s, ack 139.5/316.6 ms, refused 0.0%, streams moved 0 broken 0 silent 0, late 7.8 ms, replayed 5867603/s
```

## One 8-core machine each

`final` is `ae5fdc0`. Under overload, freshness counts the probes that senders gave up, so it says nothing of saved events. The ladder that finds the capacity is
crude: one core saved less of 100,000 than of 300,000, which gives shares over 100%.

```
-- r2, machine 13
#### 5fba664 front waiting turn stalled spike large-streams
alone: 261.0 requests/s
beside 120 requests/s: 135.6 requests/s
beside 500 sockets: 210.8 requests/s
CPU for one turn: 31.4 ms
0 of 200 batches took over 0.5 s; the slowest 0.06 s
a light sender: p50 990 ms, p99 9890 ms; back to normal after 3.9 s
others: 20008 of 20000, 0.0% refused, ack p50 55.0 ms, p99 149.6 ms, freshness p99 5207.0 ms, late 4.8 ms
-- r2, machine 14
#### 5fba664 front backlog readers
the backlog: 56586; a light sender: p50 905 ms, p99 5419 ms; back to normal after 0.0 s
live senders: 2845 of 20000, 22.6% refused, ack p50 12304.9 ms, p99 17637.0 ms, freshness p99 17814.3 ms, late 10.5 ms
alone: 100002 of 100000, 0.0% refused, ack p50 46.9 ms, p99 214.4 ms, freshness p99 313.5 ms, late 7.1 ms
-- r2, machine 15
#### 5fba664 front overload
69053 of 99993, 41.5% refused, ack p50 1020.2 ms, p99 3034.4 ms, freshness p99 145474.4 ms, late 20.7 ms; a light sender: p50 970 ms, p99 1682 ms; back to normal after 1.9 s
73053 of 276213, 46.9% refused, ack p50 2534.5 ms, p99 3387.2 ms, freshness p99 154470.0 ms, late 118.8 ms; a light sender: p50 1174 ms, p99 1974 ms; back to normal after 2.0 s
with four times the capacity of 69053: 106% of it
-- r2, machine 5
#### 5fba664 front standard --flags=--duration 40s --history 1e6 --start-at now
396816 of 400003, 0.0% refused, ack p50 101.3 ms, p99 1030.5 ms, freshness p99 1197.2 ms, late 650.5 ms
saved_events_per_cpu_second: 84830
#### old front standard --flags=--duration 40s --history 1e6 --start-at now
399190 of 399996, 0.0% refused, ack p50 199.9 ms, p99 1000.0 ms, freshness p99 1040.8 ms, late 650.5 ms
saved_events_per_cpu_second: 92038
#### 5fba664 front standard --flags=--duration 40s --history 1e6 --start-at now
-- r2, machine 7
#### 5fba664 ledger --functions 45 --seconds 40
All 12,624 1,815
#### old ledger --functions 25 --seconds 40
-- r3, machine 13
#### old ledger --nodes 3 --seconds 60 --functions 40 --flags=--scale 0.5
All 12,484 1,815
#### f3e6997 ledger --nodes 3 --seconds 60 --functions 40 --flags=--scale 0.5
All 14,146 1,815
-- r3, machine 15
#### old front turn large-streams backlog
CPU for one turn: 56.7 ms
others: 19983 of 20000, 0.0% refused, ack p50 104.4 ms, p99 192.0 ms, freshness p99 1840.4 ms, late 4.3 ms
the backlog: 78477; a light sender: p50 887 ms, p99 4618 ms; back to normal after 0.6 s
live senders: 4733 of 20000, 5.9% refused, ack p50 12182.5 ms, p99 15958.6 ms, freshness p99 16277.1 ms, late 12.7 ms
#### f3e6997 front turn large-streams backlog
CPU for one turn: 36.6 ms
others: 19992 of 20000, 0.0% refused, ack p50 44.2 ms, p99 92.6 ms, freshness p99 2560.0 ms, late 4.5 ms
the backlog: 133540; a light sender: p50 712 ms, p99 3857 ms; back to normal after 0.1 s
live senders: 5938 of 20000, 6.5% refused, ack p50 9776.7 ms, p99 14440.0 ms, freshness p99 14731.7 ms, late 13.4 ms
-- r3, machine 6
#### f3e6997 ledger --nodes 3 --seconds 60 --functions 40 --flags=--scale 0.5
All 14,570 1,815
#### old ledger --nodes 3 --seconds 60 --functions 40 --flags=--scale 0.5
All 11,301 1,815
-- r4, machine 13
#### 815f322 front overload
82174 of 99998, 26.9% refused, ack p50 496.6 ms, p99 2829.2 ms, freshness p99 141175.0 ms, late 32.7 ms; a light sender: p50 638 ms, p99 1462 ms; back to normal after 1.5 s
143072 of 149997, 9.0% refused, ack p50 1072.5 ms, p99 2509.3 ms, freshness p99 139770.2 ms, late 50.8 ms; a light sender: p50 566 ms, p99 1051 ms; back to normal after 1.4 s
199346 of 225007, 2.0% refused, ack p50 2034.0 ms, p99 2664.5 ms, freshness p99 141175.0 ms, late 12.8 ms; a light sender: p50 458 ms, p99 980 ms; back to normal after 1.4 s
80318 of 337526, 42.1% refused, ack p50 2664.5 ms, p99 3387.2 ms, freshness p99 154999.9 ms, late 214.4 ms; a light sender: p50 811 ms, p99 1632 ms; back to normal after 2.2 s
73115 of 797358, 43.4% refused, ack p50 2801.1 ms, p99 3455.6 ms, freshness p99 154997.6 ms, late 2054.4 ms; a light sender: p50 795 ms, p99 1350 ms; back to normal after 2.1 s
with four times the capacity of 199346: 37% of it
#### old front overload
-- r4, machine 15
#### 815f322 front large-streams backlog turn
others: 20004 of 20000, 0.0% refused, ack p50 31.1 ms, p99 68.6 ms, freshness p99 206.0 ms, late 4.5 ms
the backlog: 68733; a light sender: p50 1020 ms, p99 6488 ms; back to normal after 0.1 s
live senders: 3392 of 20000, 11.6% refused, ack p50 11822.4 ms, p99 17287.8 ms, freshness p99 17461.5 ms, late 13.2 ms
CPU for one turn: 40.7 ms
#### old front large-streams
others: 20000 of 20000, 0.0% refused, ack p50 109.7 ms, p99 197.9 ms, freshness p99 2181.5 ms, late 5.4 ms
-- r4, machine 5
#### 815f322 front standard --no-replay
2000 of 2000, 0.0% refused, ack p50 9.1 ms, p99 16.6 ms, freshness p99 None ms, late 4.3 ms, polls a second 12000, in all 0 refused
saved_events_per_cpu_second: 847
#### old front standard --no-replay
1995 of 2000, 0.0% refused, ack p50 9.9 ms, p99 31.1 ms, freshness p99 None ms, late 4.4 ms, polls a second 12000, in all 0 refused
saved_events_per_cpu_second: 835
#### 815f322 front standard --no-replay
2000 of 2000, 0.0% refused, ack p50 7.7 ms, p99 11.8 ms, freshness p99 None ms, late 1.5 ms
saved_events_per_cpu_second: 2772
#### old front standard --no-replay
2000 of 2000, 0.0% refused, ack p50 9.9 ms, p99 29.9 ms, freshness p99 None ms, late 1.7 ms
saved_events_per_cpu_second: 2029
-- r4, machine 6
#### 815f322 ledger --nodes 3 --seconds 40 --functions 50 --flags=--scale 0.5
All 13,241 1,815
#### old ledger --nodes 3 --seconds 40 --functions 50 --flags=--scale 0.5
All 11,946 1,815
-- r4, machine 7
#### 815f322 front readers
alone: 99984 of 100000, 0.0% refused, ack p50 43.7 ms, p99 83.7 ms, freshness p99 210.1 ms, late 6.1 ms
beside busy dashboards: 38694 of 99990, 0.0% refused, ack p50 20287.4 ms, p99 36234.1 ms, freshness p99 162389.9 ms, late 54054.9 ms, polls a second 1200, in all 684 refused
-- r6, machine 13
#### 50f32dc front overload backlog
93026 of 99992, 4.7% refused, ack p50 175.5 ms, p99 2293.3 ms, freshness p99 2857.7 ms, late 7.8 ms; a light sender: p50 228 ms, p99 980 ms; back to normal after 0.4 s
148812 of 150000, 4.1% refused, ack p50 154.1 ms, p99 1600.0 ms, freshness p99 2034.0 ms, late 8.9 ms; a light sender: p50 192 ms, p99 733 ms; back to normal after 0.0 s
153156 of 224981, 14.9% refused, ack p50 2363.2 ms, p99 3034.4 ms, freshness p99 152933.0 ms, late 70.7 ms; a light sender: p50 445 ms, p99 923 ms; back to normal after 0.5 s
290915 of 612653, 0.7% refused, ack p50 2293.3 ms, p99 2745.6 ms, freshness p99 154470.0 ms, late 92.6 ms; a light sender: p50 323 ms, p99 657 ms; back to normal after 0.0 s
with four times the capacity of 153156: 190% of it
the backlog: 154450; a light sender: p50 482 ms, p99 1616 ms; back to normal after 0.0 s
live senders: 10438 of 20000, 1.2% refused, ack p50 6685.9 ms, p99 9874.9 ms, freshness p99 10277.9 ms, late 9.3 ms
-- r6, machine 15
#### 50f32dc front backlog overload
the backlog: 172924; a light sender: p50 566 ms, p99 3857 ms; back to normal after 0.0 s
live senders: 8165 of 20000, 3.6% refused, ack p50 8584.9 ms, p99 12304.9 ms, freshness p99 12679.7 ms, late 11.8 ms
99462 of 100010, 7.3% refused, ack p50 142.3 ms, p99 2159.8 ms, freshness p99 2637.9 ms, late 14.6 ms; a light sender: p50 185 ms, p99 1041 ms; back to normal after 0.0 s
148639 of 150005, 0.0% refused, ack p50 93.5 ms, p99 543.4 ms, freshness p99 718.9 ms, late 11.8 ms; a light sender: p50 115 ms, p99 399 ms; back to normal after 0.0 s
185367 of 225004, 10.0% refused, ack p50 1284.0 ms, p99 2915.4 ms, freshness p99 145474.4 ms, late 43.7 ms; a light sender: p50 415 ms, p99 869 ms; back to normal after 1.3 s
170247 of 337527, 10.4% refused, ack p50 2339.6 ms, p99 3189.9 ms, freshness p99 154987.1 ms, late 192.0 ms; a light sender: p50 423 ms, p99 1699 ms; back to normal after 1.3 s
152000 of 741474, 10.4% refused, ack p50 2484.3 ms, p99 3158.2 ms, freshness p99 154999.1 ms, late 227.6 ms; a light sender: p50 415 ms, p99 827 ms; back to normal after 0.1 s
with four times the capacity of 185367: 82% of it
-- r6, machine 5
#### 50f32dc front standard --no-replay
2000 of 2000, 0.0% refused, ack p50 13.3 ms, p99 34.4 ms, freshness p99 None ms, late 7.7 ms, polls a second 12000, in all 0 refused
saved_events_per_cpu_second: 920
#### old front standard --no-replay
1995 of 2000, 0.0% refused, ack p50 13.6 ms, p99 46.0 ms, freshness p99 None ms, late 6.5 ms, polls a second 12000, in all 0 refused
saved_events_per_cpu_second: 692
#### 50f32dc front spike waiting turn
a light sender: p50 3034 ms, p99 12078 ms; back to normal after 3.3 s
alone: 188.6 requests/s
beside 120 requests/s: 103.4 requests/s
beside 500 sockets: 176.2 requests/s
CPU for one turn: 36.3 ms
#### old front turn
CPU for one turn: 61.6 ms
-- r6, machine 6
#### 50f32dc ledger --nodes 3 --seconds 40 --functions 50 --flags=--scale 0.5
All 13,308 1,815
#### old ledger --nodes 3 --seconds 40 --functions 50 --flags=--scale 0.5
All 13,195 1,815
-- r7, machine 15
#### 6be25d4 front backlog overload
the backlog: 98100; a light sender: p50 196 ms, p99 3781 ms; back to normal after 0.0 s
live senders: 19910 of 20000, 0.0% refused, ack p50 606.5 ms, p99 3896.2 ms, freshness p99 4306.0 ms, late 7.4 ms
85889 of 100000, 19.3% refused, ack p50 295.2 ms, p99 2857.7 ms, freshness p99 147953.9 ms, late 46.9 ms; a light sender: p50 353 ms, p99 3975 ms; back to normal after 0.0 s
162203 of 149987, 7.7% refused, ack p50 410.7 ms, p99 2013.8 ms, freshness p99 2386.9 ms, late 21.5 ms; a light sender: p50 307 ms, p99 844 ms; back to normal after 0.0 s
189102 of 224992, 11.6% refused, ack p50 1336.4 ms, p99 2801.1 ms, freshness p99 142593.8 ms, late 29.9 ms; a light sender: p50 411 ms, p99 1139 ms; back to normal after 0.0 s
177996 of 337466, 14.1% refused, ack p50 1433.3 ms, p99 3596.6 ms, freshness p99 148413.2 ms, late 134.0 ms; a light sender: p50 427 ms, p99 1522 ms; back to normal after 1.0 s
175827 of 756441, 11.9% refused, ack p50 2435.1 ms, p99 2974.3 ms, freshness p99 154997.9 ms, late 232.2 ms; a light sender: p50 415 ms, p99 887 ms; back to normal after 1.8 s
with four times the capacity of 189102: 93% of it
-- r7, machine 5
#### 6be25d4 front standard --dashboards
2000 of 2000, 0.0% refused, ack p50 8.5 ms, p99 34.4 ms, freshness p99 None ms, late 6.9 ms, polls a second 12000, in all 0 refused
saved_events_per_cpu_second: 1070
#### old front standard --dashboards
2010 of 2000, 0.0% refused, ack p50 9.8 ms, p99 32.1 ms, freshness p99 None ms, late 4.5 ms, polls a second 12000, in all 0 refused
saved_events_per_cpu_second: 832
#### 6be25d4 front standard --dashboards
1995 of 2000, 0.0% refused, ack p50 7.1 ms, p99 16.4 ms, freshness p99 None ms, late 5.7 ms, polls a second 12000, in all 0 refused
saved_events_per_cpu_second: 1236
#### old front standard --dashboards
2005 of 2000, 0.0% refused, ack p50 10.1 ms, p99 30.5 ms, freshness p99 None ms, late 4.5 ms, polls a second 12000, in all 0 refused
saved_events_per_cpu_second: 828
#### 6be25d4 front standard --no-replay
2000 of 2000, 0.0% refused, ack p50 8.1 ms, p99 13.6 ms, freshness p99 None ms, late 1.7 ms
saved_events_per_cpu_second: 2695
#### 6be25d4 ledger --seconds 12 --functions 40 --dashboards
All 1,060,833 1,815
-- r7, machine 6
#### 6be25d4 front backlog spike
the backlog: 103900; a light sender: p50 188 ms, p99 1209 ms; back to normal after 0.0 s
live senders: 19923 of 20000, 0.1% refused, ack p50 163.7 ms, p99 1221.4 ms, freshness p99 1296.9 ms, late 4.1 ms
a light sender: p50 2138 ms, p99 9924 ms; back to normal after 3.7 s
#### 6be25d4 front standard --flood
99981 of 100002, 0.0% refused, ack p50 47.4 ms, p99 105.4 ms, freshness p99 206.0 ms, late 15.8 ms
saved_events_per_cpu_second: 25885
-- f, machine 15
#### final front waiting turn stalled spike backlog large-streams
alone: 113.8 requests/s
beside 120 requests/s: 91.0 requests/s
beside 500 sockets: 135.4 requests/s
CPU for one turn: 49.0 ms
0 of 200 batches took over 0.5 s; the slowest 0.04 s
a light sender: p50 2411 ms, p99 9426 ms; back to normal after 6.3 s
the backlog: 42800; a light sender: p50 264 ms, p99 4306 ms; back to normal after 0.0 s
live senders: 17173 of 20000, 0.0% refused, ack p50 3743.4 ms, p99 6619.4 ms, late 9.8 ms, freshness p99 6958.8 ms
others: 20004 of 20000, 0.0% refused, ack p50 38.4 ms, p99 68.6 ms, late 5.0 ms, freshness p99 194.0 ms
#### old front waiting turn stalled spike backlog large-streams
alone: 163.4 requests/s
beside 120 requests/s: 6.6 requests/s
beside 500 sockets: 75.0 requests/s
CPU for one turn: 61.1 ms
200 of 200 batches took over 0.5 s; the slowest 25.01 s
a light sender: p50 3975 ms, p99 14248 ms; back to normal after 9.1 s
the backlog: 96566; a light sender: p50 819 ms, p99 3935 ms; back to normal after 0.0 s
live senders: 5298 of 20000, 8.0% refused, ack p50 11023.2 ms, p99 15029.3 ms, late 12.7 ms, freshness p99 15332.9 ms
others: 19998 of 20000, 0.0% refused, ack p50 113.0 ms, p99 203.9 ms, late 5.6 ms, freshness p99 1632.3 ms
#### final front overload
87748 of 99997, 32.2% refused, ack p50 1246.1 ms, p99 2637.9 ms, late 53.4 ms, freshness p99 154999.6 ms; a light sender: p50 492 ms, p99 1405 ms; back to normal after 0.9 s
125840 of 149997, 23.8% refused, ack p50 1568.3 ms, p99 2585.7 ms, late 56.7 ms, freshness p99 154470.0 ms; a light sender: p50 477 ms, p99 970 ms; back to normal after 1.7 s
112312 of 224991, 28.5% refused, ack p50 2585.7 ms, p99 2974.3 ms, late 139.5 ms, freshness p99 154470.0 ms; a light sender: p50 554 ms, p99 1000 ms; back to normal after 1.8 s
150156 of 503377, 15.0% refused, ack p50 2534.5 ms, p99 2974.3 ms, late 195.9 ms, freshness p99 154996.2 ms; a light sender: p50 440 ms, p99 763 ms; back to normal after 1.7 s
with four times the capacity of 125840: 119% of it
#### old front overload
79229 of 100005, 32.7% refused, ack p50 1840.4 ms, p99 5812.4 ms, late 23.8 ms, freshness p99 152933.0 ms; a light sender: p50 560 ms, p99 1073 ms; back to normal after 1.9 s
121246 of 316922, 29.2% refused, ack p50 2637.9 ms, p99 4953.0 ms, late 212.2 ms, freshness p99 154470.0 ms; a light sender: p50 454 ms, p99 1139 ms; back to normal after 3.6 s
with four times the capacity of 79229: 153% of it
-- f, machine 21
#### final front standard --no-replay
2010 of 2000, 0.0% refused, ack p50 6.9 ms, p99 14.7 ms, late 6.3 ms, 12000 polls answered a second, in all 0 refused and 0 failed, freshness p99 None ms
saved_events_per_cpu_second: 1313
#### old front standard --no-replay
2000 of 2000, 0.0% refused, ack p50 11.9 ms, p99 44.6 ms, late 6.9 ms, 12000 polls answered a second, in all 0 refused and 0 failed, freshness p99 None ms
saved_events_per_cpu_second: 823
#### final front standard --no-replay
2000 of 2000, 0.0% refused, ack p50 8.3 ms, p99 23.1 ms, late 7.0 ms, 12000 polls answered a second, in all 0 refused and 0 failed, freshness p99 None ms
saved_events_per_cpu_second: 1218
#### old front standard --no-replay
2000 of 2000, 0.0% refused, ack p50 8.8 ms, p99 31.4 ms, late 4.1 ms, 12000 polls answered a second, in all 0 refused and 0 failed, freshness p99 None ms
saved_events_per_cpu_second: 939
#### final front standard --no-replay
2000 of 2000, 0.0% refused, ack p50 6.9 ms, p99 13.7 ms, late 6.3 ms, 12000 polls answered a second, in all 0 refused and 0 failed, freshness p99 None ms
saved_events_per_cpu_second: 1352
#### old front standard --no-replay
2000 of 2000, 0.0% refused, ack p50 8.6 ms, p99 29.6 ms, late 4.0 ms, 12000 polls answered a second, in all 0 refused and 0 failed, freshness p99 None ms
saved_events_per_cpu_second: 925
#### final ledger --nodes 3 --seconds 40 --functions 30 --flags=--scale 0.5
All 11,235 1,815
#### old ledger --nodes 3 --seconds 40 --functions 30 --flags=--scale 0.5
All 11,091 1,815
#### final ledger --nodes 3 --seconds 40 --functions 30 --flags=--scale 0.5
All 10,184 1,815
#### old ledger --nodes 3 --seconds 40 --functions 30 --flags=--scale 0.5
All 10,790 1,815
-- f, machine 5
#### final front waiting turn stalled spike backlog large-streams
alone: 144.6 requests/s
beside 120 requests/s: 126.6 requests/s
beside 500 sockets: 151.0 requests/s
CPU for one turn: 36.7 ms
0 of 200 batches took over 0.5 s; the slowest 0.05 s
a light sender: p50 2387 ms, p99 5866 ms; back to normal after 6.7 s
the backlog: 120500; a light sender: p50 185 ms, p99 1094 ms; back to normal after 0.0 s
live senders: 19852 of 20000, 0.7% refused, ack p50 158.8 ms, p99 1209.2 ms, late 4.1 ms, freshness p99 1336.4 ms
others: 19997 of 20000, 0.0% refused, ack p50 34.0 ms, p99 61.4 ms, late 3.4 ms, freshness p99 186.4 ms
#### old front waiting turn stalled spike backlog large-streams
alone: 167.0 requests/s
beside 120 requests/s: 6.6 requests/s
beside 500 sockets: 74.6 requests/s
CPU for one turn: 53.0 ms
200 of 200 batches took over 0.5 s; the slowest 25.00 s
a light sender: p50 1994 ms, p99 16528 ms; back to normal after 25.0 s
the backlog: 187748; a light sender: p50 625 ms, p99 2117 ms; back to normal after 0.0 s
live senders: 7305 of 20000, 7.4% refused, ack p50 8758.3 ms, p99 12916.9 ms, late 7.2 ms, freshness p99 13197.1 ms
others: 19992 of 20000, 0.0% refused, ack p50 104.4 ms, p99 192.0 ms, late 2.8 ms, freshness p99 2181.5 ms
#### final front overload
88125 of 100002, 23.1% refused, ack p50 143.7 ms, p99 2664.5 ms, late 25.0 ms, freshness p99 147804.5 ms; a light sender: p50 257 ms, p99 3597 ms; back to normal after 0.0 s
142248 of 149992, 11.2% refused, ack p50 449.3 ms, p99 2034.0 ms, late 12.0 ms, freshness p99 2293.3 ms; a light sender: p50 383 ms, p99 733 ms; back to normal after 0.1 s
150424 of 225002, 17.7% refused, ack p50 2410.9 ms, p99 2829.2 ms, late 95.4 ms, freshness p99 154470.0 ms; a light sender: p50 436 ms, p99 861 ms; back to normal after 1.6 s
146415 of 601719, 16.5% refused, ack p50 2484.3 ms, p99 3320.1 ms, late 216.5 ms, freshness p99 154999.1 ms; a light sender: p50 436 ms, p99 942 ms; back to normal after 2.2 s
with four times the capacity of 150424: 97% of it
#### old front overload
85364 of 99987, 22.6% refused, ack p50 670.3 ms, p99 4481.7 ms, late 10.9 ms, freshness p99 141175.0 ms; a light sender: p50 423 ms, p99 1174 ms; back to normal after 1.5 s
92434 of 150011, 31.9% refused, ack p50 2560.0 ms, p99 5312.2 ms, late 50.8 ms, freshness p99 151411.3 ms; a light sender: p50 600 ms, p99 1139 ms; back to normal after 1.7 s
88068 of 369735, 30.3% refused, ack p50 2664.5 ms, p99 6049.6 ms, late 118.8 ms, freshness p99 154999.7 ms; a light sender: p50 554 ms, p99 1030 ms; back to normal after 1.1 s
with four times the capacity of 92434: 95% of it
-- f, machine 6
#### old front waiting turn stalled spike backlog large-streams
alone: 206.0 requests/s
beside 120 requests/s: 6.8 requests/s
beside 500 sockets: 125.0 requests/s
CPU for one turn: 71.8 ms
200 of 200 batches took over 0.5 s; the slowest 25.00 s
a light sender: p50 5104 ms, p99 16010 ms; back to normal after 12.3 s
the backlog: 99179; a light sender: p50 803 ms, p99 4572 ms; back to normal after 0.0 s
live senders: 5372 of 20000, 3.5% refused, ack p50 11134.0 ms, p99 15180.3 ms, late 10.6 ms, freshness p99 15332.9 ms
others: 19998 of 20000, 0.0% refused, ack p50 107.5 ms, p99 195.9 ms, late 3.9 ms, freshness p99 1716.0 ms
#### final front waiting turn stalled spike backlog large-streams
alone: 147.4 requests/s
beside 120 requests/s: 93.2 requests/s
beside 500 sockets: 118.2 requests/s
CPU for one turn: 34.9 ms
0 of 200 batches took over 0.5 s; the slowest 0.05 s
a light sender: p50 1632 ms, p99 2947 ms; back to normal after 4.1 s
the backlog: 185250; a light sender: p50 176 ms, p99 691 ms; back to normal after 0.0 s
live senders: 19858 of 20000, 0.0% refused, ack p50 148.1 ms, p99 690.7 ms, late 3.0 ms, freshness p99 835.3 ms
others: 19984 of 20000, 0.0% refused, ack p50 33.7 ms, p99 62.7 ms, late 2.8 ms, freshness p99 186.4 ms
#### final front overload
73766 of 99993, 39.6% refused, ack p50 1000.0 ms, p99 2915.4 ms, late 82.1 ms, freshness p99 149904.7 ms; a light sender: p50 583 ms, p99 1297 ms; back to normal after 0.8 s
172465 of 295050, 14.2% refused, ack p50 2316.4 ms, p99 3158.2 ms, late 199.9 ms, freshness p99 154470.0 ms; a light sender: p50 477 ms, p99 1197 ms; back to normal after 1.7 s
with four times the capacity of 73766: 234% of it
#### old front overload
86385 of 99983, 28.7% refused, ack p50 1616.1 ms, p99 5870.9 ms, late 13.6 ms, freshness p99 145474.4 ms; a light sender: p50 449 ms, p99 1271 ms; back to normal after 1.4 s
78900 of 149987, 31.6% refused, ack p50 2585.7 ms, p99 6889.5 ms, late 57.8 ms, freshness p99 154470.0 ms; a light sender: p50 589 ms, p99 990 ms; back to normal after 2.1 s
75478 of 345545, 32.6% refused, ack p50 2745.6 ms, p99 6553.5 ms, late 220.9 ms, freshness p99 154979.9 ms; a light sender: p50 607 ms, p99 1073 ms; back to normal after 1.6 s
with four times the capacity of 86385: 87% of it
-- f, machine 7
#### final front standard --nodes 3 --no-replay
200014 of 200000, 0.0% refused, ack p50 46.9 ms, p99 97.3 ms, late 10.4 ms, freshness p99 199.9 ms
saved_events_per_cpu_second: 103331
#### old front standard --nodes 3 --no-replay
200016 of 200002, 0.2% refused, ack p50 127.5 ms, p99 339.6 ms, late 13.6 ms, freshness p99 367.9 ms
saved_events_per_cpu_second: 108554
#### final front standard --nodes 3 --no-replay
200006 of 199999, 0.0% refused, ack p50 43.3 ms, p99 75.0 ms, late 8.0 ms, freshness p99 194.0 ms
saved_events_per_cpu_second: 115558
#### old front standard --nodes 3 --no-replay
200003 of 200000, 0.0% refused, ack p50 123.7 ms, p99 201.9 ms, late 12.4 ms, freshness p99 206.0 ms
saved_events_per_cpu_second: 118182
#### final front standard --nodes 3 --no-replay
199992 of 199997, 0.0% refused, ack p50 45.0 ms, p99 80.5 ms, late 8.6 ms, freshness p99 195.9 ms
saved_events_per_cpu_second: 111610
#### old front standard --nodes 3 --no-replay
200003 of 200001, 0.0% refused, ack p50 124.9 ms, p99 203.9 ms, late 12.3 ms, freshness p99 208.0 ms
saved_events_per_cpu_second: 119492
```

## Too many readers, on an idle 32-core machine

Three nodes on three cores, 100,000 events/s and busy dashboards, for 20 s with 25 s to settle. Thousands saved a second; polls answered a second.

| | Three runs |
|---|---|
| 0.2.0 | 59; 1,586 (no score). 65; 1,664. 37; 1,519 (no score). |
| `f9ac9b9` | Twice not finished in 150 s. 19; 0 (no score). |
| 0.2.0 | 44; 1,502. 47; 1,464 (no score). 40; 1,298. |
| `fa266f2` | 20; 0 (no score). Not finished in 120 s. 16; 0 (no score). |

Without the dashboards, acknowledgements took 40 to 42 ms at the median and 72 to 77 at p99, against 119 to 125 and 200 to 314.

## The released source

The figures above end at `ae5fdc0`. After it came changes to the listener, to a stream before the first cutover, and to the bucket's
start. So the standard load ran once more, for 30 s each and in turn, on an idle 32-core machine. Every count was right.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Saved events per CPU-second | 120,020; 130,573; 125,423 | 109,995; 110,746; 101,149 |
| Acknowledgement, median and p99, ms | 50.3, 80.5; 49.8, 78.1; 50.3, 83.7 | 141, 252; 140, 217; 138, 217 |
| Freshness p99, ms | 200; 198; 202 | 232; 221; 223 |
| Millions replayed a second | 14.1; 14.8; 14.8 | 11.3; 13.1; 13.3 |

That is 1.14 times. Few of these runs had a closing in them, so the manual keeps the 1.07 of the runs of 90 s.

## The 30-minute run of `0d889fa`

Ten nodes, two on each of five 4-core machines, with the standard load and default windows. All 724 million events were counted right. Freshness was 141 ms at the
median and 249 at p99, and acknowledgements 78 and 188. In the last 30 s, two machines' disks were too full for compaction, which waited.

- GiB by minute: 6.2, 6.7, 6.7, 7.2, 7.6, 8.1, 8.5, 8.7, 9.1, 9.2, 9.5, 9.7, 9.9, 10.1, 10.4, 10.5, 10.6, 11.9, 11.0, 10.9, 11.3, 11.9, 11.7, 11.5, 11.3, 11.4, 11.0, 11.0, 11.1, 11.1
- Freshness p99 by minute, ms: 244, 232, 230, 223, 223, 228, 244, 239, 239, 239, 235, 235, 242, 252, 254, 237, 252, 298, 239, 237, 407, 259, 247, 242, 247, 252, 249, 254, 259, 254

The earlier run, of `1075aba` with one node on each of ten machines, ended at 12.7 GiB after a peak of 13.5. Two nodes now share each machine's libraries, so not all of the
fall is the code's. That run's freshness was over 300 ms in three minutes, and up to 657.

## The front and the standard load on `0d889fa`

The standard load's runs are in [the ledger](ledger.md), the storm's in [its entry](storm-of-readers.md), and the spike's and backlog's in [overload](front-overload.md).
Polls alone, in turn on an idle machine, per CPU-second: 13,949, 13,140 and 13,718, against 0.2.0's 11,068, 10,784 and 11,009.

`overload`, three times on one core of a machine that had other work. Thousands a second offered and saved, with the share of attempts refused:

| Run | The ladder | Four times its best |
|---|---|---|
| 1 | 100: 84, 32%. 150: 115, 29%. | 461: 134, 24% |
| 2 | 100: 105, 5%. 150: 150, 11%. 225: 153, 20%. | 612: 188, 12% |
| 3 | 100: 96, 24%. 150: 159, 15%. 225: 101, 39%. | 635: 152, 21% |

The core's speed drifted, so more than the capacity was sometimes saved. Events were also refused at 100,000, well below what the same core saved a minute later. I did not trace that.
