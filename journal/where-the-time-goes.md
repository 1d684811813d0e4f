# Where the time goes at full size

## The questions

One machine holds neither 1,500 real peers on real disks nor 600 on a fast clock. Its slice, `hub-of-93`, failed at 5d386a62 with three times more work than cores, which says little. So these need more machines:

1. Does `target.toml` pass with a `delay_p99` of 4 s and 128 MiB? In which phase, on which peers and on what does its time go? Sixteen hosts of four cores are the fewest whose disks hold it.
2. Does it keep every edit when the hosts are split for 30 s at the peak, and two lose power? Are delays under 4 s within 20 s?
3. Do 600 peers pass three scaled days at 40 edits a second, in one hour? At 16 a second they took 132 cores.
4. What breaks with 3,000 peers on the sixteen hosts?
