# Small bugs of the store that have no test

- **Found by:** Reading the code and the manual.
- **A reboot while another controller is down** stops changes. That is sound: the rebooted disk may be an old one, and the silent controller may have the only other copy.
- **A controller that reaches only one peer** may stay out of the quorum. Letting it in would have two controllers keep taking the third from each other (`Founder::is_due`).
