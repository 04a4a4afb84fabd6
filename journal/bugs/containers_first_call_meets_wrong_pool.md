# A container's first call reaches the wrong pool

It is [new_container_meets_wrong_pool](new_container_meets_wrong_pool.md) with the gate's process up, and has the same fix.
