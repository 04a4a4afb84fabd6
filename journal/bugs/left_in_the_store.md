# Small bugs of the store that have no test

- **Found by:** Reading the code and the manual.
- **Versions of etcd:** 3.4 panics beside 3.6, and nothing refuses the mix. Reports could carry each controller's version. No fix has been tried.
- **A reboot while another controller is down** stops changes. That is sound: the rebooted disk may be an old one, and the silent controller may have the only other copy.
- **A controller that reaches only one peer** may stay out of the quorum. Letting it in would have two controllers keep taking the third from each other (`Founder::is_due`).
