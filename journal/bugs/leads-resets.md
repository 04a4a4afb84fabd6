# What 0.4.0 admitted about resets

| The admission | Now |
| --- | --- |
| After one reboot in 32 and a flood, phones that had received nothing were neither accepted nor reset | Fixed. Seals count on from boot to boot, and [an old cookie is evidence](unaccepted_never_reset.md). It needs the state folder |
| After a SYN flood, no phone without stamps was reset after a reboot | [Fixed](flood_stops_reboot_resets.md) but for one in 130, whose segment may be a lost handshake's. Resetting those could break a live one |
| One silent gate stopped every such reset | [Fixed for stamped phones](silent_gate_stops_stamped_resets.md), and [open](silent_gate_stops_resets.md) for the rest |
| So did the loss of a quorum | No fix. Without one, a balancer cannot know that no backend has joined and taken the connection |
| Phones without stamps were not reset if they had just connected | [Fixed](new_phones_not_reset_after_reboot.md), but for the last moment before a crash if their balancer restarts too |
| Nor if the folder was lost, or an hour had passed | Fixed while any balancer tracks them. After that no evidence is left anywhere |
| One late reset was not traced | Its record was not kept, and it is still not traced |

## The simulation's excuses

| Excuse | Now |
| --- | --- |
| Any overflow of a SYN cache excused every missing reset of a phone without stamps | Two, and one more in 40, and only until the backend that overflowed reboots |
| After an overflow, a crashed backend's call might be accepted again | Gone: a second acceptance always fails |
| A gate had 2 s to write a connection down, or 4 s if notices were lost | 0.3 s, or 3 s, which is the time for a census |
| A handshake with a backend that was removed by force may be reset | It stays, and is no bug: a forced removal ends the promise. It covers only the SYN-ACKs that this backend sent before it was taken back |
