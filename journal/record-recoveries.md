# The control plane's record through recoveries

`RECORD_SEED=SEED RECORD_SECONDS=60 pytest tests/finds/store/test_control_record.py -k recoveries` loses two or three disks again and again while three clients write.
The balancer is up, lagging or silent, and the last disk is current, lagging, lost or out of reach. A backup is taken just before each loss, and restored among older ones.
Each request sets all of what it names, so the check does not meet [one_date_per_backend](bugs/one_date_per_backend.md).

These are all the runs, on a loaded machine. They ran on two builds of [the merge by dates](merging-histories.md), both from before the fixes of [restore_overrules_silent_balancer](bugs/restore_overrules_silent_balancer.md) and [old_disks_undo_requests](bugs/old_disks_undo_requests.md), and found neither.

| Seed | Losses | Acknowledged changes | What broke |
| --- | --- | --- | --- |
| 101 | 7 | 248 | nothing |
| 102 | 6 | 269 | nothing |
| 103 | 5 | 288 | nothing |
| 104 | 7 | 287 | nothing |
| 105 | 6 | 330 | nothing |
| 106 | 6 | 264 | nothing |
| 107 | 6 | 255 | nothing |
| 108 | 6 | 251 | nothing |
| 109 | 7 | 267 | nothing |
| 110 | 7 | 249 | nothing |
| 111 | 5 | 226 | nothing |
| 112 | 6 | 226 | nothing |
| 113 | 6 | 242 | nothing |
| 114 | 6 | 250 | nothing |
| 115 | 4 | 231 | nothing |
| 116 | 5 | 243 | nothing |
| 117 | 6 | 274 | nothing |
| 118 | 6 | 260 | nothing |
| 119 | 6 | 271 | nothing |
| 120 | 6 | 271 | nothing |
| 121 | 6 | 275 | nothing |
| 122 | 6 | 259 | nothing |

These ran on bd467ff, where a backend's place, drain and weight have a date each. They are all the runs on it, of 60 s each on a loaded machine.
They boot no old disks and have no phones, so they met neither [long_log_overrules_backup](bugs/long_log_overrules_backup.md) nor [merge_changes_an_id](bugs/merge_changes_an_id.md).

| Seed | Losses | Acknowledged changes | What broke |
| --- | --- | --- | --- |
| 201 | 6 | 248 | nothing |
| 202 | 6 | 251 | nothing |
| 203 | 5 | 235 | nothing |
| 204 | 5 | 233 | nothing |
| 205 | 5 | 323 | nothing |
| 206 | 5 | 248 | nothing |
| 207 | 6 | 275 | nothing |
| 208 | 5 | 293 | nothing |
| 209 | 6 | 243 | nothing |
| 210 | 6 | 239 | nothing |
| 211 | 5 | 250 | nothing |
| 212 | 7 | 273 | nothing |
| 213 | 6 | 260 | nothing |
| 214 | 6 | 322 | nothing |
| 215 | 6 | 293 | nothing |
| 216 | 7 | 310 | nothing |
| 217 | 6 | 275 | nothing |
| 218 | 6 | 245 | nothing |
| 219 | 7 | 258 | nothing |
| 220 | 6 | 312 | nothing |

These are all the runs on 1db4766, which has the fixes of those two.

| Seed | Losses | Acknowledged changes | What broke |
| --- | --- | --- | --- |
| 221 | 6 | 290 | nothing |
| 222 | 6 | 269 | nothing |
| 223 | 4 | 218 | nothing |
| 224 | 5 | 263 | nothing |
| 225 | 6 | 272 | nothing |
| 226 | 6 | 230 | nothing |
| 227 | 6 | 234 | nothing |
| 228 | 6 | 274 | nothing |
| 229 | 6 | 254 | nothing |
| 230 | 6 | 296 | nothing |

## Format 2

The record now also loses two or three disks again before the first loss has been made good, brings lost disks back as old ones, and runs controllers with clocks seven years out. These were its first runs, of 60 s each.

| Seed | Clocks, in years | Losses | Acknowledged changes | What broke |
| --- | --- | --- | --- | --- |
| 301 | 7, -7, 0 | 7 | 295 | 10 values undone |
| 302 | -7, 7, 0 | 2 | 95 | 3 values undone |
| 303 | 0, 0, 0 | 7 | 314 | nothing |
| 304 | 0, 0, 0 | 9 | 245 | nothing |
| 305 | -7, 0, 0 | 8 | 275 | nothing |
| 306 | 0, 7, -7 | 4 | 153 | 2 values undone |
| 307 | 7, -7, 0 | 11 | 257 | nothing |
| 308 | 0, 0, 0 | 8 | 334 | nothing |
| 309 | 0, -7, 0 | 3 | 140 | 5 values undone |
| 310 | 0, 7, 0 | 7 | 258 | nothing |

All four broke when two controllers started afresh without the third, and one of the two was behind. Their dates came from the earlier clock, so the old store's changes won when it returned. Two things changed:

- A clock from before 2026 is now passed over. That helps with a dead battery, but not with a clock that is a week behind.
- The record keeps one right clock among the two that go on. In seeds where both were wrong, nothing could have ordered the two histories.

A second reader judged both. The first record asked for more than is promised, since only clocks can order such histories. But the constant is no cure: with it the record passes only because its slow clock is from before 2026,
and [an hour is enough to fail](bugs/fresh_store_with_a_slow_clock.md). The new record also never runs a pair with two wrong clocks, which must still take changes, and keep those made after a restore. That find's test now has those cases.

These are all the runs since.

| Seed | Clocks, in years | Losses | Acknowledged changes | What broke |
| --- | --- | --- | --- | --- |
| 301 | 7, -7, 0 | 6 | 256 | nothing |
| 302 | -7, 7, 0 | 7 | 273 | nothing |
| 303 | 0, 0, 0 | 7 | 310 | nothing |
| 304 | 0, 0, 0 | 9 | 236 | nothing |
| 305 | -7, 0, 0 | 8 | 274 | nothing |
| 306 | 0, 7, -7 | 8 | 272 | nothing |
| 307 | 7, -7, 0 | 9 | 243 | nothing |
| 308 | 0, 0, 0 | 8 | 304 | nothing |
| 309 | 0, -7, 0 | 6 | 250 | nothing |
| 310 | 0, 7, 0 | 7 | 260 | nothing |
| 311 | -7, 0, 7 | 7 | 250 | nothing |
| 312 | 0, 7, 0 | 8 | 308 | nothing |
| 313 | 0, 7, 0 | 8 | 229 | nothing |
| 314 | 0, -7, 0 | 6 | 206 | nothing |
| 315 | 7, -7, 0 | 6 | 304 | nothing |
| 316 | 0, 0, 0 | 6 | 214 | nothing |
| 317 | 0, 7, 0 | 9 | 254 | nothing |
| 318 | 0, 7, -7 | 7 | 257 | nothing |
| 319 | 0, 0, 0 | 9 | 263 | nothing |
| 320 | -7, 0, 7 | 7 | 265 | nothing |
| 321 | 0, 7, -7 | 6 | 226 | nothing |
| 322 | 0, -7, 7 | 6 | 251 | nothing |
| 323 | 0, -7, 7 | 8 | 209 | nothing |
| 324 | 0, 7, 0 | 5 | 208 | nothing |
| 325 | 0, 0, 7 | 7 | 212 | nothing |
| 326 | 0, 0, -7 | 6 | 206 | nothing |
| 327 | 0, -7, 0 | 6 | 211 | nothing |
| 328 | 7, -7, 0 | 7 | 188 | nothing |
| 329 | -7, 7, 0 | 9 | 205 | nothing |
| 330 | 0, 7, 0 | 5 | 210 | nothing |

## The first record again

Both changes above were undone in 0.6.1, once the controllers [waited for a time that they know](fleet-time.md). The record again lets any two clocks go on alone,
and `make test` runs the four seeds that had failed. A *wide* record adds services, lists and blocks, and makes each clock wrong by nothing, five minutes,
three hours or seven years, either way.

Seeds 301, 302, 306 and 309 then held. So did the wide seeds 401, 402 and 501 to 520, which are all that were run. The last twenty ran for 60 s each on busy cores, with 2,799 acknowledged changes and 135 losses in all.

## With a tenure

The wide seeds 7101 to 7120 ran once a running store [kept its requests ahead](fleet-time.md#dating-anew-field-by-field). Nineteen held, with 2,639 acknowledged changes and 134 losses.
Seed 7105 hung, on the build before too. It kills one controller before the others have read its clock, so they rightly wait for it, while the round waited for the clients.
A client now gives up after five such refusals, and that seed holds.

A third kind of record sets every clock back by five minutes at each loss. Seed 601 broke the first build, and 607 and 609 the second, each because a list lost to a late copy.
A model tester found the first gap as well. On the third build, 607, 609 and 611 to 617 held, which are all that were run. `make test` runs 601.

## On the last code of 0.6.1

The wide seeds 8101 to 8120 ran on dd096a55 for 60 s each, seven at a time on four cores. All twenty held, with 2,670 acknowledged changes and 145 losses.
