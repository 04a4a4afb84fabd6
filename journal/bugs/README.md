# Bugs

Each file tells who found a bug, how it showed, its cause, its fix and what that cost. The test of the same name is in [tests/finds](../../tests/finds/README.md).

What became of the leads: [balancer](leads-balancer.md), [control](leads-control.md), [handshakes](leads-handshakes.md), [hosts](leads-hosts.md), [resets](leads-resets.md).

## Open

| Bug | What happened |
| --- | --- |
| [backoff_lengthens_a_cut](backoff_lengthens_a_cut.md) | TCP's backoff makes a cut of 7 s a wait of over 10 s (open) |
| [balancer_keeps_a_former_route](balancer_keeps_a_former_route.md) | A balancer's host keeps the route to an address that the fleet has given up |
| [blind_ack_opens_a_socket](blind_ack_opens_a_socket.md) | After a flood, a blind ACK opened a socket from a forged address |
| [bound_call_hangs_at_a_shared_address](bound_call_hangs_at_a_shared_address.md) | A host's calls that are bound to a device hang when it gets the address |
| [closed_listener_strands_phones](closed_listener_strands_phones.md) | A phone is never told that its server has stopped listening |
| [containers_port_hangs_hosts_call](containers_port_hangs_hosts_call.md) | A host's call hangs if its own NAT changes it |
| [cookie_matched_by_chance](cookie_matched_by_chance.md) | A crashed backend's phone was taken over in mid-stream |
| [cut_majority_stays](cut_majority_stays.md) | Balancers that lack a backend and a detour stayed while under half did better |
| [cut_off_backend_is_evicted](cut_off_backend_is_evicted.md) | Eviction resets the clients of a backend that is only cut off |
| [dead_member_of_a_bundle_goes_unseen](dead_member_of_a_bundle_goes_unseen.md) | A balancer stays although one link of its bundle is dead (open) |
| [dense_deadline_runs_late](dense_deadline_runs_late.md) | A deadline on a dense backend runs late |
| [drain_overruns_without_a_quorum](drain_overruns_without_a_quorum.md) | A drain runs past its deadline without a quorum |
| [few_ports_starve_a_backend](few_ports_starve_a_backend.md) | A backend that the hash starves is not helped |
| [firewall_on_a_second_service_goes_unseen](firewall_on_a_second_service_goes_unseen.md) | A balancer stays while its firewall bars a further service (open) |
| [firewall_refuses_after_connect](firewall_refuses_after_connect.md) | A client connects before the backend's firewall refuses it |
| [first_gates_question_draws_a_reset](first_gates_question_draws_a_reset.md) | The first gate's question drew a RST that ended the second backend's connection |
| [flood_delays_change](flood_delays_change.md) | A flood delays a change at a starved balancer |
| [flood_imitates_addresses](flood_imitates_addresses.md) | A flood with the phones' options and networks delays their greeting |
| [forged_syns_use_up_a_clients_limit](forged_syns_use_up_a_clients_limit.md) | Forged SYNs use up a client's allowance (open) |
| [fresh_store_with_a_slow_clock](fresh_store_with_a_slow_clock.md) | A slow clock lets an old store undo a fresh one's changes |
| [garbage_shuts_a_sound_backend](garbage_shuts_a_sound_backend.md) | An outsider's garbage can have a sound backend left out (open) |
| [going_back_resets_own_calls](going_back_resets_own_calls.md) | Going back to an older gate resets its host's calls to the fleet |
| [half_closed_call_loses_its_answer](half_closed_call_loses_its_answer.md) | A host's half-closed call loses its answer if its NAT has changed it |
| [late_copies_that_do_not_fit](late_copies_that_do_not_fit.md) | What a late copy still loses |
| [lodgers_container_cannot_call_by_ipv6](lodgers_container_cannot_call_by_ipv6.md) | A container cannot call by IPv6 from a host with a balancer and a draining backend |
| [long_move_passes_the_cap](long_move_passes_the_cap.md) | A socket that is moved for over 15 s exceeds a cap |
| [lookups_need_the_process](lookups_need_the_process.md) | Lookups wait while a gate's process is down |
| [lossy_network_delays_a_finding](lossy_network_delays_a_finding.md) | On a lossy network a failed backend stays in for over 2 s (open) |
| [lost_members_id_is_given_again](lost_members_id_is_given_again.md) | A recovered store gives a lost member's id to another backend |
| [nat_forgets_phone](nat_forgets_phone.md) | A phone that its NAT has forgotten is not told |
| [new_host_keeps_other_ports_calls](new_host_keeps_other_ports_calls.md) | A host that has yet to be added keeps its calls to other ports |
| [newcomers_take_a_waiting_phones_place](newcomers_take_a_waiting_phones_place.md) | A client that waits at a cap loses freed places to later ones |
| [old_disk_on_an_island](old_disk_on_an_island.md) | A drained backend with an old disk takes phones on an island |
| [old_retry_applies_twice](old_retry_applies_twice.md) | A retry is carried out again once its entry has left the log |
| [older_gate_keeps_local_routes](older_gate_keeps_local_routes.md) | An older gate keeps this release's local routes |
| [own_calls_outrun_a_drain](own_calls_outrun_a_drain.md) | A host's own calls open on it just after its drain |
| [partly_failing_server_stays](partly_failing_server_stays.md) | A server that fails under half of its clients stays (open) |
| [paused_gate_keeps_its_hosts_calls](paused_gate_keeps_its_hosts_calls.md) | A host whose gate is paused keeps its own calls after a split |
| [published_port_takes_own_calls](published_port_takes_own_calls.md) | A published port takes the host's calls to another pool |
| [restarted_gate_waits_for_the_verifier](restarted_gate_waits_for_the_verifier.md) | A restarted gate takes no clients until its programs are verified |
| [resumed_snapshot_votes](resumed_snapshot_votes.md) | A controller that resumes from a snapshot votes |
| [rewritten_echo_strays](rewritten_echo_strays.md) | A rewritten timestamp outranked the right entry |
| [scanners_syn_holds_a_drain](scanners_syn_holds_a_drain.md) | One unanswered SYN holds an empty drain until its deadline |
| [silent_phone_loses_contest](silent_phone_loses_contest.md) | A phone with no signal loses its socket to its port's last phone |
| [single_syn_slows_bbr](single_syn_slows_bbr.md) | TCP takes the gate's handshake for the phone's round trip, now only behind a firewall that may limit SYNs |
| [splices_show](splices_show.md) | A splice can be noticed |
| [split_to_a_new_pool_delays_clients](split_to_a_new_pool_delays_clients.md) | Clients wait 1 s after a split to a pool that has never had the address |
| [stale_entries_never_end](stale_entries_never_end.md) | A tracking entry outlived its connection, and took packets from behind it |
| [starved_gates_fall_silent](starved_gates_fall_silent.md) | Starved gates fall silent, and phones wait |
| [relay_begins_late](relay_begins_late.md) | A client waits over 10 s while its backend's replies are lost |
| [switch_drops_reply_probes](switch_drops_reply_probes.md) | No reply is relayed behind a switch that drops the gate's probes |
| [syn_copies_meet_two_tables](syn_copies_meet_two_tables.md) | Copies of a SYN meet two tables, and two backends answer |
| [trust_is_wide](trust_is_wide.md) | Nodes trust each other widely |
| [turned_call_of_a_container_hangs](turned_call_of_a_container_hangs.md) | A container's call hangs if a NAT rule turns it to an address that its host has |
| [turning_seals_reset_a_silent_phone](turning_seals_reset_a_silent_phone.md) | A busy gate refuses a silent phone that a flood pushed out |
| [unconfirmed_boot_gets_no_share](unconfirmed_boot_gets_no_share.md) | A backend that boots without a quorum gets no share |
| [unrecorded_phone_is_never_told](unrecorded_phone_is_never_told.md) | A dead backend's client of which no record is left is never told (open) |
| [waking_balancer_places_both_copies](waking_balancer_places_both_copies.md) | A balancer that wakes places a SYN and its repeat on two backends |
| [way_to_a_relay_is_not_measured](way_to_a_relay_is_not_measured.md) | A detour does not avoid dead paths to its relay |
| [upgrade_stalls_sockets_of_0_4_0](upgrade_stalls_sockets_of_0_4_0.md) | An upgrade stalls the connections that a gate of 0.4.0 opened |

## Retired

These were never fixed. They need programs of 0.3.0 or 0.4.0, which can no longer run in the fleet.

| [repeated_answer_meets_a_second](repeated_answer_meets_a_second.md) | A repeated SYN-ACK met another backend's answer |
| Bug | What happened |
| --- | --- |
| [deaf_pair_misses_old_peers_return](deaf_pair_misses_old_peers_return.md) | Two deaf balancers stay in service when a sound one of 0.4.0 returns |
| [second_upgrade_moves_the_service](second_upgrade_moves_the_service.md) | A second upgrade brings back the former address and deadline |
| [upgrade_drops_old_handshakes](upgrade_drops_old_handshakes.md) | Upgrading a 0.3.0 gate loses handshakes that its kernel had given up |

## Fixed

| Bug | What happened |
| --- | --- |
| [201_dead_backends_stop_withdrawals](201_dead_backends_stop_withdrawals.md) | With over 200 silent backends, no balancer withdrew |
| [abandoned_lists_pile_up](abandoned_lists_pile_up.md) | Answers that nobody awaited were still written, and kept readers out |
| [a_pair_times_a_block_by_a_slow_clock](a_pair_times_a_block_by_a_slow_clock.md) | A fleet of two times a block by a clock that is behind |
| [abandoned_syn_breaks_next_call](abandoned_syn_breaks_next_call.md) | A late SYN of an abandoned call hangs the next one behind a NAT |
| [add_wait_forgets_a_port](add_wait_forgets_a_port.md) | `add --wait` forgot the ports of a removed backend |
| [add_wait_passes_a_moved_backend](add_wait_passes_a_moved_backend.md) | `add --pool --wait` passed a backend that served nothing |
| [add_wait_passes_blocked_backend](add_wait_passes_blocked_backend.md) | `add --wait` passed a backend that no balancer could reach |
| [added_port_stops_gate_restart](added_port_stops_gate_restart.md) | A gate that was serving refuses to start again |
| [adding_ipv6_stops_ipv4](adding_ipv6_stops_ipv4.md) | Adding an IPv6 address stopped IPv4 |
| [adding_rebooted_backend_stops_heirs](adding_rebooted_backend_stops_heirs.md) | Adding a rebooted backend again stopped its heirs |
| [address_leaves_under_open_connections](address_leaves_under_open_connections.md) | An address goes from under connected clients |
| [ancestor_is_called_too_old](ancestor_is_called_too_old.md) | `hover status` said `TOO OLD` with nothing lost |
| [announced_prefix_loops_and_fails_doctor](announced_prefix_loops_and_fails_doctor.md) | The manual's prefix made a routing loop |
| [apply_moves_most_of_a_pool](apply_moves_most_of_a_pool.md) | An unforced `apply` took three quarters of a service's backends |
| [apply_revives_leaving](apply_revives_leaving.md) | `apply` called off a removal |
| [apply_shortens_drain](apply_shortens_drain.md) | A retried `apply` shortened other drains |
| [backend_change_waits_behind_blocks](backend_change_waits_behind_blocks.md) | A backend change waits behind a long block list |
| [backend_that_cannot_answer](backend_that_cannot_answer.md) | A backend that could not reach the phones stayed healthy |
| [backup_after_a_loss_erases_the_last](backup_after_a_loss_erases_the_last.md) | A backup after a loss of disks erases the one before it |
| [backup_fails_on_a_slow_link](backup_fails_on_a_slow_link.md) | `hover backup` failed on a slow link |
| [backup_needs_a_quorum](backup_needs_a_quorum.md) | A backup needed a quorum |
| [bad_certificate_reload](bad_certificate_reload.md) | A reload took a bad certificate |
| [balancer_gives_up_xdp](balancer_gives_up_xdp.md) | One passing fault ended XDP for good |
| [balancer_is_ready_before_its_blocks](balancer_is_ready_before_its_blocks.md) | A restarted balancer took traffic before its blocks were in force |
| [balancer_with_shut_data_port_stays](balancer_with_shut_data_port_stays.md) | A balancer whose data port is shut stays in service |
| [balancers_stateful_firewall](balancers_stateful_firewall.md) | A stateful firewall passed the probe and dropped phones |
| [bench_phones_outlast_their_gate](bench_phones_outlast_their_gate.md) | The backend's benchmark lost its phones on a shared core |
| [bench_puppets_speak_format_1](bench_puppets_speak_format_1.md) | The scale benchmark's puppets spoke only format 1 |
| [blind_restore_changes_ids](blind_restore_changes_ids.md) | A restore while a balancer is down changes the ids of serving backends |
| [block_covers_the_router](block_covers_the_router.md) | A block may cover the BGP router |
| [block_is_born_expired](block_is_born_expired.md) | A block that comes at a controller's start has already expired |
| [block_list_goes_by_an_unknown_time](block_list_goes_by_an_unknown_time.md) | A controller lists blocks by a time that it does not know |
| [block_stops_gates_relaying](block_stops_gates_relaying.md) | One block stops gates from relaying changes |
| [blocked_address_still_sends_icmp](blocked_address_still_sends_icmp.md) | A blocked address can still send ICMP errors |
| [blocked_control_port_empties_ecmp](blocked_control_port_empties_ecmp.md) | Blocking UDP 6081 on every balancer withdrew them all |
| [blocked_log_stops_a_node](blocked_log_stops_a_node.md) | A log that blocks stops a node |
| [bogon_list_is_refused](bogon_list_is_refused.md) | A list of bogons was refused where BFD is link-local |
| [bounced_syns_keep_to_a_dead_path](bounced_syns_keep_to_a_dead_path.md) | Bounced SYNs kept to a dead path |
| [bound_servers_reply_is_cut_short](bound_servers_reply_is_cut_short.md) | A short outage cuts the reply of a server that is bound to a device |
| [bridge_netfilter_hangs_phones](bridge_netfilter_hangs_phones.md) | A bridge with netfilter hung every phone |
| [brief_cut_moves_heirs_into_own_zone](brief_cut_moves_heirs_into_own_zone.md) | A brief cut moved a zone's heirs into that zone |
| [brief_restart_resets_unaccepted](brief_restart_resets_unaccepted.md) | A server's brief restart resets connected clients |
| [broken_etcd_pauses_the_others](broken_etcd_pauses_the_others.md) | A controller that could not serve kept pausing the others |
| [burst_of_loss_takes_a_balancer_out](burst_of_loss_takes_a_balancer_out.md) | A burst of loss that has ended takes a balancer out for 30 s |
| [calling_off](calling_off.md) | Every order against every way of calling it off |
| [calls_to_own_server_pass_for_phones](calls_to_own_server_pass_for_phones.md) | A host's calls to its own server pass for phones' |
| [calm_relay_over_budget](calm_relay_over_budget.md) | The simulation blamed a calm relay for its peers' polls |
| [canary_that_hangs_up_stays](canary_that_hangs_up_stays.md) | A canary that hangs up on everyone stays in |
| [cap_counts_closed_connections](cap_counts_closed_connections.md) | A cap turns phones away from a backend that is far under it |
| [cap_in_another_pool_stops_correction](cap_in_another_pool_stops_correction.md) | A cap in one pool stopped the correction of shares in all |
| [cap_resets_connected_phones](cap_resets_connected_phones.md) | A cap resets phones that have connected |
| [cap_strands_phones_beside_room](cap_strands_phones_beside_room.md) | A capped backend connected phones that it could not serve, while others had room |
| [capture_hides_a_gap](capture_hides_a_gap.md) | A capture hides a gap |
| [claims_starve_a_detour](claims_starve_a_detour.md) | Pages of claims used up a relay's budget |
| [clone_passes_for_a_reboot](clone_passes_for_a_reboot.md) | A clone with the same machine ids passed for a reboot |
| [closed_listener_lets_two_answer](closed_listener_lets_two_answer.md) | A server's restart let a second backend answer |
| [closed_phone_forgotten](closed_phone_forgotten.md) | A phone that missed its FIN was forgotten |
| [common_hang_up_hides_a_faulty_server](common_hang_up_hides_a_faulty_server.md) | A hang-up of the whole pool hid a server that did not recover |
| [connect_by_the_wrong_clock](connect_by_the_wrong_clock.md) | The command's connection timed out by the wrong clock |
| [containers_calls_keep_a_failing_server_in](containers_calls_keep_a_failing_server_in.md) | A container's calls keep another host's failing server in |
| [containers_calls_lift_the_cap](containers_calls_lift_the_cap.md) | A container's calls lift its host's cap |
| [containers_first_call_meets_wrong_pool](containers_first_call_meets_wrong_pool.md) | A container's first call reaches the wrong pool |
| [containers_replies_need_forwarding_on_lo](containers_replies_need_forwarding_on_lo.md) | Containers' calls hang where only some devices forward |
| [contest_outruns_phone](contest_outruns_phone.md) | A phone that hears every challenge loses its socket |
| [controller_overrules_silent_balancer](controller_overrules_silent_balancer.md) | The controllers overrule a silent balancer by themselves |
| [controller_restart_ends_slow_start](controller_restart_ends_slow_start.md) | A controller's restart ended a slow start |
| [controller_restart_restarts_service_deadline](controller_restart_restarts_service_deadline.md) | Restarting the controllers restarted a service's deadline |
| [controllers_blip_starts_slow_start](controllers_blip_starts_slow_start.md) | A controller's brief cut put a sound backend on a slow start |
| [cookie_test_at_a_periods_start](cookie_test_at_a_periods_start.md) | A test of old cookies failed in the first 3 s of every 35 minutes |
| [corrupt_rst_cancels_handshake](corrupt_rst_cancels_handshake.md) | One flipped bit called off a handshake |
| [crash_after_rejoin_wedges](crash_after_rejoin_wedges.md) | A crash after a rejoin stopped changes for good |
| [crash_costs_clients_three_seconds](crash_costs_clients_three_seconds.md) | Each client that dialled a crashed backend waited 3 s |
| [crossed_reset_stays_listed](crossed_reset_stays_listed.md) | A connection that its phone reset stayed among the living |
| [crowded_pool_floods_its_canary](crowded_pool_floods_its_canary.md) | A pool that was only crowded gave its clients to a canary |
| [cut_balancer_never_resets](cut_balancer_never_resets.md) | A balancer that was cut off from the controllers reset nobody |
| [cut_off_balancer_lacks_the_weights](cut_off_balancer_lacks_the_weights.md) | Balancers with different weights by load let two backends answer |
| [cut_off_controller_drains_last_server](cut_off_controller_drains_last_server.md) | A controller that is cut off lets the last server be drained |
| [cut_off_controller_keeps_the_weights](cut_off_controller_keeps_the_weights.md) | No weights came while one controller was cut off from the balancers |
| [cut_off_gate_keeps_its_hosts_calls](cut_off_gate_keeps_its_hosts_calls.md) | A host whose gate was cut off kept its own calls after a split |
| [cut_off_verdict_frees_last_server](cut_off_verdict_frees_last_server.md) | A wrong `cut_off` let the last server be drained |
| [damaged_ack_resets_phone](damaged_ack_resets_phone.md) | One damaged bit in a last ACK resets a connected phone |
| [damaged_disk_wedges](damaged_disk_wedges.md) | A damaged disk stopped changes for good |
| [damaged_keepalive_hangs](damaged_keepalive_hangs.md) | A damaged keepalive hung a new connection |
| [dead_backend_excuses_a_fault](dead_backend_excuses_a_fault.md) | A dead backend brought a faulty balancer back |
| [dead_gate_loses_detour](dead_gate_loses_detour.md) | A detour was dropped when the gate's process died |
| [dead_gate_loses_its_route](dead_gate_loses_its_route.md) | IPv6 connections wait for a dead gate on a host that ignores dead links |
| [dead_member_reads_ready](dead_member_reads_ready.md) | A controller with no member read as ready |
| [dead_reply_link_stays_healthy](dead_reply_link_stays_healthy.md) | A backend whose reply link had died stayed healthy |
| [dead_xdp_link_stays_trusted](dead_xdp_link_stays_trusted.md) | A busy balancer kept XDP on a link that lost everything |
| [deaf_balancers_make_no_lookups](deaf_balancers_make_no_lookups.md) | With UDP 6081 shut on every balancer, phones without stamps hang |
| [deaf_pair_ignores_old_peer](deaf_pair_ignores_old_peer.md) | Two deaf balancers stay in service beside a sound one of 0.4.0 |
| [declined_sack_stalls_upload](declined_sack_stalls_upload.md) | An upload crawls where the host declines the SACK that its gate agreed to |
| [detour_collapses_the_lab](detour_collapses_the_lab.md) | One detour collapsed the lab |
| [detour_drops_passed_syns](detour_drops_passed_syns.md) | Gates dropped SYNs that were passed on through a detour |
| [detours_starve_each_other](detours_starve_each_other.md) | Three balancers overran their one relay |
| [device_does_not_forward](device_does_not_forward.md) | A device that did not forward went unnoticed |
| [doctor_misjudges_announcements](doctor_misjudges_announcements.md) | `doctor` was wrong both ways about announcements |
| [doctor_misleads](doctor_misleads.md) | `doctor` misled in three ways |
| [doctor_passes_a_gates_old_keys](doctor_passes_a_gates_old_keys.md) | `doctor` passes a gate that runs on retired keys |
| [doctor_passes_unloaded_keys](doctor_passes_unloaded_keys.md) | `doctor` passes a node that runs on retired keys |
| [doctor_passes_while_changes_wait](doctor_passes_while_changes_wait.md) | `hover doctor` found no fault while changes waited for the clocks |
| [doctor_refuses_a_large_set](doctor_refuses_a_large_set.md) | `hover doctor` refused a large fleet's stored set |
| [door_numbers_run_out](door_numbers_run_out.md) | A balancer ran out of numbers for doors |
| [drain_not_written_down](drain_not_written_down.md) | A drain was confirmed though it was not on disk |
| [drain_on_hung_disk](drain_on_hung_disk.md) | A hung disk stopped a gate's lookups |
| [drain_overruns](drain_overruns.md) | A drain ran past its deadline |
| [drain_resets_a_containers_unaccepted_call](drain_resets_a_containers_unaccepted_call.md) | A drain resets a container's connected call that its server has yet to accept |
| [drained_host_takes_its_containers_calls](drained_host_takes_its_containers_calls.md) | A drained host takes its containers' calls, and resets them |
| [draining_gate_invites_phones](draining_gate_invites_phones.md) | A draining gate connected new phones |
| [driver_refuses_with_enomem](driver_refuses_with_enomem.md) | A driver's ENOMEM left a balancer announced and not forwarding |
| [drivers_reason_is_hidden](drivers_reason_is_hidden.md) | The log dropped a driver's reason for refusing XDP |
| [dropped_port_is_never_freed](dropped_port_is_never_freed.md) | A dropped port stays its service's for good |
| [dropped_port_keeps_address_on_old_pool](dropped_port_keeps_address_on_old_pool.md) | A dropped port keeps a service's address on its former pool |
| [dry_run_passes_too_many_prefixes](dry_run_passes_too_many_prefixes.md) | A dry run passes a block list that is too long |
| [earlier_etcd_never_rejoins](earlier_etcd_never_rejoins.md) | A host with an earlier etcd never joins |
| [earlier_mark_rule_skips_gate](earlier_mark_rule_skips_gate.md) | A routing rule for a firewall's mark takes replies round the gate |
| [earlier_vpn_rule_skips_gate](earlier_vpn_rule_skips_gate.md) | A VPN's routing rule takes replies round the gate |
| [edge_balancers_withdraw_for_an_inner_service](edge_balancers_withdraw_for_an_inner_service.md) | Balancers withdrew for a service that is never sent to them |
| [emptied_pool_is_not_reported](emptied_pool_is_not_reported.md) | A pool that late drains had emptied was not reported |
| [empty_change_is_overruled](empty_change_is_overruled.md) | "Already so" is reversed by a returning balancer |
| [ended_blocks_return](ended_blocks_return.md) | Blocks that had ended came back into force |
| [endless_chunk_header](endless_chunk_header.md) | A chunk header took a node's memory |
| [endless_headers](endless_headers.md) | Endless headers took a controller's memory |
| [evicted_backend_loses_its_terms](evicted_backend_loses_its_terms.md) | An evicted backend came back in the default pool |
| [eviction_after_it_is_switched_off](eviction_after_it_is_switched_off.md) | A backend was evicted after eviction had been switched off |
| [explain_asks_a_cut_off_controller](explain_asks_a_cut_off_controller.md) | `hover explain` believed a controller that was cut off |
| [explain_bracketed_address](explain_bracketed_address.md) | `explain` refused an IPv6 phone as the manual wrote it |
| [explain_denies_another_services_client](explain_denies_another_services_client.md) | `explain` denies another service's client |
| [explain_ignores_a_block](explain_ignores_a_block.md) | `explain` ignores a block |
| [explain_misses_connections](explain_misses_connections.md) | `explain` missed live connections |
| [explain_omits_an_unheard_gate](explain_omits_an_unheard_gate.md) | `explain` left out a gate that no balancer had heard |
| [explain_shows_closed_connections](explain_shows_closed_connections.md) | `explain` showed closed connections as established |
| [failed_disk_stops_the_unit](failed_disk_stops_the_unit.md) | On a failed disk, systemd cannot start a gate again |
| [fake_probe_fails_health](fake_probe_fails_health.md) | A stranger's SYN passed for a probe |
| [fake_syns_leave_capped_backend_out](fake_syns_leave_capped_backend_out.md) | A small SYN flood left a capped backend out |
| [far_controller_never_rejoins](far_controller_never_rejoins.md) | A distant controller never rejoined |
| [feed_refreshes_grow_etcd](feed_refreshes_grow_etcd.md) | Each refresh of a block list grows etcd's memory |
| [few_fakes_stall_one_phone](few_fakes_stall_one_phone.md) | A thousand fakes a second stalled a chosen phone |
| [filter_on_merger_hangs_uploads](filter_on_merger_hangs_uploads.md) | Another filter on `hover-merged` hangs every upload |
| [filter_on_own_device_hides_gate](filter_on_own_device_hides_gate.md) | Another filter on `hover0` stops every reply |
| [firewall_drops_multicast](firewall_drops_multicast.md) | A firewall that drops multicast hung every phone |
| [firewall_is_misread](firewall_is_misread.md) | The firewall's rules were read too often, and twice wrongly |
| [firewall_lets_churn_pass_the_cap](firewall_lets_churn_pass_the_cap.md) | Behind a firewall, churn can pass a cap |
| [firewall_stops_shown_syn_ack](firewall_stops_shown_syn_ack.md) | A hardened firewall hung every phone |
| [firewall_syn_rule_bypassed](firewall_syn_rule_bypassed.md) | A firewall's rule on SYNs kept nobody out |
| [first_flight_outruns_firewall](first_flight_outruns_firewall.md) | A firewall reset phones whose first message outran the host's window |
| [first_message_read_after_each_timeout](first_message_read_after_each_timeout.md) | A first message was read again after each timeout of its socket |
| [five_syns_let_a_message_be_read_twice](five_syns_let_a_message_be_read_twice.md) | Five unfinished SYNs let a message be read twice |
| [flipped_bit_in_database](flipped_bit_in_database.md) | A member with a flipped bit served for ever |
| [flood_cancels_a_slow_start](flood_cancels_a_slow_start.md) | A SYN flood cancelled a slow start |
| [flood_imitates_phones](flood_imitates_phones.md) | A flood that imitates phones delays their greeting |
| [flood_leaves_phones_unaccepted](flood_leaves_phones_unaccepted.md) | A small flood left connected phones unaccepted |
| [flood_lets_two_backends_answer](flood_lets_two_backends_answer.md) | In a flood, a change let two backends answer |
| [flood_on_removed_service_is_charged_to_default](flood_on_removed_service_is_charged_to_default.md) | A flood on a service that was being removed was charged to the default one |
| [flood_outlives_itself](flood_outlives_itself.md) | A starved balancer worked through a flood long after it |
| [flood_reopens_closed](flood_reopens_closed.md) | After a flood a late segment reopened a closed connection |
| [flood_shuts_phone_out](flood_shuts_phone_out.md) | After a flood, a previous phone's late ACK shut out the next |
| [flood_stops_reboot_resets](flood_stops_reboot_resets.md) | A flood stopped resets after a reboot |
| [flood_withdraws_balancer](flood_withdraws_balancer.md) | A flood withdraws a starved balancer that still forwards |
| [floods_first_second_hides_phones](floods_first_second_hides_phones.md) | A phone that dials in a flood's first second is never greeted |
| [forced_removal_ignores_deadline](forced_removal_ignores_deadline.md) | A forced removal drops its deadline without a word |
| [forced_removal_leaves_unaccepted_phones](forced_removal_leaves_unaccepted_phones.md) | A forced removal never reset a client that no server had accepted |
| [forced_removal_lets_two_backends_answer](forced_removal_lets_two_backends_answer.md) | A forced removal in mid-handshake let a second backend answer |
| [forced_removal_tells_nobody](forced_removal_tells_nobody.md) | A forced removal told nobody |
| [forced_removal_trusts_old_drain](forced_removal_trusts_old_drain.md) | A forced removal took a drain that was called off for its confirmation |
| [foreign_backup_restored](foreign_backup_restored.md) | Another fleet's backup was restored |
| [forgotten_cookie_read_twice](forgotten_cookie_read_twice.md) | After very many connections, late copies reopen a closed one |
| [forgotten_removal_comes_back](forgotten_removal_comes_back.md) | A gate's copy brought back a backend whose tombstone was erased |
| [forgotten_removal_is_undone](forgotten_removal_is_undone.md) | A forgotten removal is undone, and an old copy is dropped whole |
| [forgotten_socket_shuts_port](forgotten_socket_shuts_port.md) | A port's next phone cannot connect once a firewall has forgotten the last |
| [former_backends_stall_changes](former_backends_stall_changes.md) | With many former backends, adds stall every controller |
| [former_gate_stops_resets](former_gate_stops_resets.md) | The silent gate of a port's last connection stops the reset of its next |
| [former_gate_takes_offers](former_gate_takes_offers.md) | A 0.4.0 gate took the SYNs that were only offered to it |
| [fragment_flood_harms_other_services](fragment_flood_harms_other_services.md) | A flood of fragments on one service dropped the others' |
| [fragment_flood_stalls_phones](fragment_flood_stalls_phones.md) | One source's fragments crowded out everyone's |
| [fragmented_reply_shows_clock](fragmented_reply_shows_clock.md) | A fragmented reply carried the socket's real clock |
| [frozen_worker](frozen_worker.md) | A frozen worker among many was found late |
| [full_canary_hangs_its_clients](full_canary_hangs_its_clients.md) | A full canary left its part of the clients unanswered |
| [full_disk_never_ends_a_removal](full_disk_never_ends_a_removal.md) | A wait for a backend whose disk is full never ends |
| [full_pool_is_not_reported](full_pool_is_not_reported.md) | A full pool was not reported if another had room |
| [full_queues_flood_a_canary](full_queues_flood_a_canary.md) | A pool whose queues were briefly full gave its clients to a canary |
| [gate_answers_stale_lookups](gate_answers_stale_lookups.md) | A starved gate answered every lookup too late |
| [gate_keeps_abandoned_set](gate_keeps_abandoned_set.md) | A gate kept a set from a history that was given up |
| [gate_keeps_drain_of_twin_epoch](gate_keeps_drain_of_twin_epoch.md) | A gate kept a drain from another epoch of the same number |
| [gate_misses_a_services_closing](gate_misses_a_services_closing.md) | A gate that missed all of `closing` never reset that service's clients |
| [gate_out_of_descriptors](gate_out_of_descriptors.md) | A gate that could open no file reset phones |
| [gate_pins_nothing_by_default](gate_pins_nothing_by_default.md) | A gate that is started by hand pins nothing |
| [gate_restart_resets_containers_calls](gate_restart_resets_containers_calls.md) | A gate's restart resets containers' calls |
| [gate_takes_a_containers_ingress_qdisc](gate_takes_a_containers_ingress_qdisc.md) | A gate takes the qdisc that a container's runtime needs |
| [gate_withdraws_its_hosts_balancer](gate_withdraws_its_hosts_balancer.md) | A gate made its host's balancer withdraw |
| [gates_never_learn_of_new_controllers](gates_never_learn_of_new_controllers.md) | Gates never learnt the addresses of new controllers |
| [given_up_controllers_undo_changes](given_up_controllers_undo_changes.md) | In format 1, controllers that were given up undo changes when they return |
| [going_back_drops_a_port](going_back_drops_a_port.md) | Going back to 0.3.0 lost a port |
| [going_back_loses_the_route](going_back_loses_the_route.md) | Going back to 0.3.0 left no route |
| [going_back_shuts_a_multipath_server](going_back_shuts_a_multipath_server.md) | Going back to 0.5.0 shut a server that listens with Multipath TCP |
| [greeting_never_comes](greeting_never_comes.md) | Phones whose last ACKs were lost together were never greeted |
| [growing_in_format_1_loses_changes](growing_in_format_1_loses_changes.md) | Growing to three controllers in format 1 makes two clusters |
| [guard_drops_a_containers_too_big](guard_drops_a_containers_too_big.md) | A container's long IPv6 messages hung behind a narrow uplink |
| [guard_outlives_its_gate](guard_outlives_its_gate.md) | A filter that the manual leaves behind drops every reply of a backend whose gate is gone |
| [half_close_hides_a_hang_up](half_close_hides_a_hang_up.md) | A client's half close hid a server that hangs up |
| [half_closed_connections_pass_the_cap](half_closed_connections_pass_the_cap.md) | Half-closed connections do not count |
| [handover_drops_a_returning_store](handover_drops_a_returning_store.md) | Finishing an upgrade dropped one of two stores |
| [healed_partition_evicts_backends](healed_partition_evicts_backends.md) | A partition that healed got its backends evicted |
| [health_checks_fail_every_trial](health_checks_fail_every_trial.md) | Health checks kept a mended backend out |
| [health_checks_leave_sound_backends_out](health_checks_leave_sound_backends_out.md) | Health checks and a scale-out left the old backends out |
| [heir_cannot_reset_its_own_host](heir_cannot_reset_its_own_host.md) | An heir could not reset its own host's calls |
| [heirs_ignore_phone_after_download](heirs_ignore_phone_after_download.md) | Heirs ignore a phone that speaks after a download |
| [heirs_reset_a_later_connection](heirs_reset_a_later_connection.md) | An heir could reset a later connection on the same 5-tuple |
| [heirs_spare_unreachable_backend](heirs_spare_unreachable_backend.md) | A forced removal reset nobody while the heirs still heard the backend |
| [heirs_stay_in_own_zone](heirs_stay_in_own_zone.md) | Heirs stayed in the backend's zone if zones were given one at a time |
| [heirs_wait_for_new_balancers](heirs_wait_for_new_balancers.md) | Heirs told no idle client while every balancer was of 0.6.0 |
| [heirs_without_ipv6_reset_nobody](heirs_without_ipv6_reset_nobody.md) | Heirs with no IPv6 service reset no IPv6 client |
| [held_ack_loses_splice](held_ack_loses_splice.md) | A phone is reset when a firewall holds its splice's last ACK |
| [held_ack_meets_next_cookie](held_ack_meets_next_cookie.md) | A connection hangs when the host's cookie changes within its splice |
| [held_answer_spoils_splice](held_answer_spoils_splice.md) | A firewall's short pause leaves connected phones unaccepted |
| [held_drain_stays_in_format_1](held_drain_stays_in_format_1.md) | In format 1, repeating a drain that a new gate held did nothing |
| [held_drain_stops_heirs](held_drain_stops_heirs.md) | Heirs reset nobody if a backend rebooted while its drain was held |
| [hook_posts_after_undrain](hook_posts_after_undrain.md) | The drain hook posted after an `undrain` |
| [host_answers_splice_twice](host_answers_splice_twice.md) | A phone hangs when its splice draws a cookie and then a half-open socket |
| [idle_backend_keeps_lossy_balancer_in](idle_backend_keeps_lossy_balancer_in.md) | A backend that was switched off kept a lossy balancer in |
| [idle_sockets_block_controller](idle_sockets_block_controller.md) | Idle sockets took a controller's descriptors |
| [impossible_address_stops_service](impossible_address_stops_service.md) | An address that no host can have stopped the service |
| [ingress_qdisc_hides_filter](ingress_qdisc_hides_filter.md) | A plain `ingress` qdisc left replies unguarded |
| [interim_http_answer_is_final](interim_http_answer_is_final.md) | An interim HTTP answer was taken for the final one |
| [interrupted_founding_wedges](interrupted_founding_wedges.md) | An interrupted first start never finished |
| [interrupted_keys_step](interrupted_keys_step.md) | An interrupted step of a rotation kept the old control key |
| [interrupted_verifier_ends_gate](interrupted_verifier_ends_gate.md) | A gate exited if it was stopped while its programs were verified |
| [ipv6_address_withdraws_all](ipv6_address_withdraws_all.md) | Adding an IPv6 address withdrew every balancer |
| [ipv6_bfd_needs_ipv6_service](ipv6_bfd_needs_ipv6_service.md) | Threads answered IPv6 BFD only for an IPv6 service |
| [ipv6_off_for_new_devices](ipv6_off_for_new_devices.md) | `hover0` was made without IPv6 |
| [island_ignores_drain](island_ignores_drain.md) | `drain` succeeded while its backend went on taking phones |
| [joint_restart_skips_slow_start](joint_restart_skips_slow_start.md) | A server that restarts with its gate gets no slow start |
| [kept_id_needs_the_gates_process](kept_id_needs_the_gates_process.md) | Phones with a contested id hung while their gate's process was down |
| [kept_setting_undoes_the_others](kept_setting_undoes_the_others.md) | Keeping one setting undoes all the others |
| [killed_upgrade_drops_a_port](killed_upgrade_drops_a_port.md) | A crash during an upgrade dropped what fleet.toml had gained |
| [lab_final_check](lab_final_check.md) | The lab's final check overloads the lab's own router |
| [lab_is_up_before_its_third_controller](lab_is_up_before_its_third_controller.md) | The lab says that it is up before its third controller has joined |
| [lagging_controller_spends_a_drain](lagging_controller_spends_a_drain.md) | A controller that had been cut off recorded a new drain as spent |
| [large_fleets_starve_their_neighbours](large_fleets_starve_their_neighbours.md) | A scenario failed when two large fleets started beside it |
| [large_load_unit_is_ignored](large_load_unit_is_ignored.md) | Every load over 100,000 read alike |
| [large_mtu_hangs_phones](large_mtu_hangs_phones.md) | An MTU that no host can carry hangs new phones |
| [large_restore_gives_up](large_restore_gives_up.md) | `hover restore` of a large backup failed, or was committed several times |
| [last_disk_splits_store](last_disk_splits_store.md) | Recovering from the last disk split etcd |
| [last_server_after_restart](last_server_after_restart.md) | A controller that had just started drained the last server |
| [late_ack_draws_reset](late_ack_draws_reset.md) | An overtaken ACK drew a RST to a live phone |
| [late_add_overtakes_apply](late_add_overtakes_apply.md) | An overtaken request gets 200 |
| [late_answer_is_not_followed](late_answer_is_not_followed.md) | A short cut and a drain let two backends answer one SYN |
| [late_balancer_undoes_changes](late_balancer_undoes_changes.md) | A returning balancer undid later changes |
| [late_first_try_undoes_undrain](late_first_try_undoes_undrain.md) | A drain's first try undid a later undrain |
| [late_gate_passes_for_a_fork](late_gate_passes_for_a_fork.md) | A gate that fetched late passed for a lost history |
| [late_hello_costs_a_packet](late_hello_costs_a_packet.md) | A router's late hello cost a client a packet |
| [late_move_loses_splice](late_move_loses_splice.md) | An old spliced connection hangs when its server moves it |
| [late_probe_crashes_gate](late_probe_crashes_gate.md) | A reply probe that came back late crashed its gate |
| [late_request_undoes_a_later_drain](late_request_undoes_a_later_drain.md) | A request that was held up undoes a later drain |
| [late_roll_withdraws_last](late_roll_withdraws_last.md) | A controller's late answer withdrew the last balancer |
| [late_syn_breaks_phone_behind_nat](late_syn_breaks_phone_behind_nat.md) | A late SYN broke a connection on a draining backend |
| [late_syn_read_twice](late_syn_read_twice.md) | Late copies of a SYN and a first segment were read again |
| [late_syn_shuts_phone_out](late_syn_shuts_phone_out.md) | A previous phone's late SYN and ACK shut out the next |
| [later_filter_hides_gate](later_filter_hides_gate.md) | Another traffic-control filter hides the gate's |
| [later_segment_draws_reset](later_segment_draws_reset.md) | A handshake's later segment passes for a void cookie, and its phone is reset |
| [later_segment_resets_phone](later_segment_resets_phone.md) | A segment 16,381 bytes into a first flight resets its phone |
| [later_uplink_loses_own_calls](later_uplink_loses_own_calls.md) | Own calls hang on an uplink that is routed after the gate's start |
| [leap_strands_an_upload](leap_strands_an_upload.md) | An upload hung while its gate's process was down |
| [leaps_stall_downloads](leaps_stall_downloads.md) | Fast downloads without stamps stalled while their gate's process was down |
| [leavers_are_not_asked](leavers_are_not_asked.md) | The controller that stays does not always ask the leavers |
| [leaving_address_resets_other_backends_phones](leaving_address_resets_other_backends_phones.md) | Such a gate also resets them when it joins another pool |
| [left_in_the_store](left_in_the_store.md) | Small bugs of the store that have no test |
| [link_local_host_loses_ipv6](link_local_host_loses_ipv6.md) | A host with only link-local IPv6 never gets a shared address |
| [link_returns_without_ipv6](link_returns_without_ipv6.md) | A balancer whose link returns never announces IPv6 again |
| [listener_segment_size](listener_segment_size.md) | A server's segment size was ignored |
| [load_test_races_the_polls](load_test_races_the_polls.md) | The test of balancing by load took from 6 to 38 s |
| [local_redirect_passes_health](local_redirect_passes_health.md) | A redirect to another local port passed for healthy |
| [lodger_drops_firewalls_reset](lodger_drops_firewalls_reset.md) | A gate on a balancer's host drops its firewall's reset |
| [log_hides_a_services_removal](log_hides_a_services_removal.md) | `hover log` hid a service's removal |
| [log_omits_changes](log_omits_changes.md) | The log omits changes, and refusals empty it |
| [long_lists_hold_up_changes](long_lists_hold_up_changes.md) | Readers of long lists hold up changes |
| [long_log_overrules_backup](long_log_overrules_backup.md) | Old disks overrule the newest backup if its log does not reach back to them |
| [long_log_wedges_the_store](long_log_wedges_the_store.md) | A long log wedges the store |
| [long_report_aborts_a_balancer](long_report_aborts_a_balancer.md) | A balancer aborted when about 700 gates were detoured or had no process |
| [long_trailer_crashes_node](long_trailer_crashes_node.md) | One request ended any node |
| [long_user_timeout](long_user_timeout.md) | A patient server's phones were reset at their first timeouts |
| [lossy_balancer_waits_for_ever](lossy_balancer_waits_for_ever.md) | A lossy balancer that could not hear its peer stayed in service |
| [lost_balancer_stops_eviction](lost_balancer_stops_eviction.md) | Nothing is evicted while half of the balancers are down |
| [lost_balancer_yields_to_nobody](lost_balancer_yields_to_nobody.md) | A balancer yields to peers that no router sends to |
| [lost_disks_midway_through_upgrade](lost_disks_midway_through_upgrade.md) | Two lost disks stop all changes midway through an upgrade |
| [lost_diverter_resets_other_backends_phones](lost_diverter_resets_other_backends_phones.md) | A gate on a balancer's host resets other backends' phones once its filter is gone |
| [lost_folder_reads_twice](lost_folder_reads_twice.md) | After a reboot with an empty disk and a flood, first messages are read again |
| [lost_folder_stops_reboot_resets](lost_folder_stops_reboot_resets.md) | A gate that lost its folder after a reboot never reset its old phones |
| [lost_gate_is_not_awaited_after_a_move](lost_gate_is_not_awaited_after_a_move.md) | A lost gate was not awaited if it had changed pool, or its slots had moved twice |
| [lost_repeat_ends_a_hold](lost_repeat_ends_a_hold.md) | A second late copy ended a drain's hold |
| [lost_reprieve_closes_a_service](lost_reprieve_closes_a_service.md) | A service was closed although its gate knew that the removal was off |
| [lost_rule_shows_clock](lost_rule_shows_clock.md) | Replies by a second link showed the real clock while the rule was missing |
| [lost_splices_fin_fits_by_chance](lost_splices_fin_fits_by_chance.md) | One FIN in 256 of a lost splice was answered in the host's numbers |
| [lower_mtu_cuts_reply_short](lower_mtu_cuts_reply_short.md) | A lower MTU cuts a closed socket's reply short |
| [many_aborts_forget_phones](many_aborts_forget_phones.md) | Many aborts pushed out the phones that had missed theirs |
| [many_pools_leave_a_backend_no_slot](many_pools_leave_a_backend_no_slot.md) | Many pools left a light backend no slot |
| [many_stopped_gates_are_evicted](many_stopped_gates_are_evicted.md) | Live backends were evicted when many gates' processes stopped |
| [many_threads_exceed_the_units_files](many_threads_exceed_the_units_files.md) | A balancer with many threads cannot start within its unit's open files |
| [merge_changes_an_id](merge_changes_an_id.md) | A merge changes a backend's id, and its stamped phones hang |
| [migration_refuses_clients_on_a_second_link](migration_refuses_clients_on_a_second_link.md) | Clients on a second link pass for containers in a migration |
| [mixed_door_leaves_sound_backends_out](mixed_door_leaves_sound_backends_out.md) | Sound backends are left out where nine clients in ten need no answer |
| [mixed_etcd_ends_the_old_members](mixed_etcd_ends_the_old_members.md) | Nothing kept etcd 3.4 and 3.6 apart |
| [moved_backend_frees_last_server](moved_backend_frees_last_server.md) | A backend that had just been moved freed the last server |
| [moved_slot_forgets_passed_syns](moved_slot_forgets_passed_syns.md) | An undrain and a rehash let two backends answer a SYN that was passed on |
| [moved_socket_hangs](moved_socket_hangs.md) | A spliced connection hung when its server moved it with TCP_REPAIR |
| [moved_socket_ignores_repeated_message](moved_socket_ignores_repeated_message.md) | A moved socket ignores a repeated message |
| [moved_socket_loses_its_place](moved_socket_loses_its_place.md) | A moved socket loses its place under a cap |
| [moved_sockets_end_a_removal](moved_sockets_end_a_removal.md) | A removal ends while the server's sockets are being moved |
| [moves_count_as_no_change](moves_count_as_no_change.md) | A new pool, zone or cap counted as no change |
| [multipath_fin_goes_round](multipath_fin_goes_round.md) | A phone's FIN goes round and round in the gate of a Multipath server |
| [mute_backend_without_a_past_stays](mute_backend_without_a_past_stays.md) | A backend that reached only a few clients stayed, in a flood or if it had never done better |
| [muted_balancer_stays_after_restart](muted_balancer_stays_after_restart.md) | A balancer that cannot send to control ports stays in service after a restart |
| [named_pool_falls_back_unevenly](named_pool_falls_back_unevenly.md) | A named pool shared a dead backend's clients unevenly |
| [narrow_link_needs_icmp](narrow_link_needs_icmp.md) | Long answers hang on a narrow link if the firewall drops ICMP |
| [nat_table_resets_every_phone](nat_table_resets_every_phone.md) | A NAT chain on a backend reset every phone |
| [near_cookie_follows_silent_gate](near_cookie_follows_silent_gate.md) | A reused port's packet followed a silent gate's entry by chance |
| [neighbour_gets_its_frames_back](neighbour_gets_its_frames_back.md) | XDP returned the tunnel to a client on its subnet |
| [network_lock_silences_new_gate](network_lock_silences_new_gate.md) | A restarted gate falls silent while it waits for the network lock |
| [new_address_resets_hosts_own_calls](new_address_resets_hosts_own_calls.md) | A host that gains a service's address resets its own calls to it |
| [new_backend_unknown_for_minutes](new_backend_unknown_for_minutes.md) | A cut-off balancer did not learn of a new backend |
| [new_balancer_dead_gate](new_balancer_dead_gate.md) | A gate whose process is down drops a new balancer's packets |
| [new_balancer_in_a_flood_makes_no_offers](new_balancer_in_a_flood_makes_no_offers.md) | A new balancer in a flood made no offers |
| [new_balancer_offers_syn_to_dead_gate](new_balancer_offers_syn_to_dead_gate.md) | A new balancer offers SYNs to a gate that has never answered it |
| [new_boot_id_resets_live_phones](new_boot_id_resets_live_phones.md) | A gate's restart under another boot id had its live clients reset |
| [new_cap_comes_a_tick_late](new_cap_comes_a_tick_late.md) | A backend that is added with a cap exceeds it |
| [new_deadline_leaves_a_service_closing](new_deadline_leaves_a_service_closing.md) | A new deadline left a service closing |
| [new_container_meets_wrong_pool](new_container_meets_wrong_pool.md) | A new container's call reaches the wrong pool |
| [new_fleet_withdraws_late](new_fleet_withdraws_late.md) | A balancer that heard only referees left too late for a client's sixth try |
| [new_gate_overlooks_a_second_service](new_gate_overlooks_a_second_service.md) | A new gate reset a second service's clients under an old drain |
| [new_gate_takes_default_address](new_gate_takes_default_address.md) | Starting a gate resets its host's calls to the default service |
| [new_ipv6_address_breaks_calls](new_ipv6_address_breaks_calls.md) | For a moment, a host that had just got an IPv6 address took its own calls |
| [new_phones_not_reset_after_reboot](new_phones_not_reset_after_reboot.md) | Phones that had just connected were not reset after a reboot |
| [new_service_deadline_reads_as_no_change](new_service_deadline_reads_as_no_change.md) | A command said "Already so", and reset every client |
| [newcomer_frees_last_server](newcomer_frees_last_server.md) | A newcomer lets a port's last server go |
| [newest_backup_is_overruled](newest_backup_is_overruled.md) | The newest backup restored nothing |
| [newest_phones_need_the_process](newest_phones_need_the_process.md) | A gate's newest phones waited for its process |
| [nine_syns_are_a_flood](nine_syns_are_a_flood.md) | Nine SYNs from one port held a drain to its deadline |
| [nine_syns_read_twice](nine_syns_read_twice.md) | Nine SYNs from one port let any closed connection be read again |
| [no_route_for_ten_seconds](no_route_for_ten_seconds.md) | Ten seconds without a route reset every phone |
| [offered_set_revives_a_drain](offered_set_revives_a_drain.md) | A returning gate's set revives another backend's drain |
| [old_address_stays_on_backends](old_address_stays_on_backends.md) | A former service address stayed on every backend |
| [old_addresses_crowd_out_a_service](old_addresses_crowd_out_a_service.md) | Old addresses crowd out a new service's |
| [old_backend_reads_live](old_backend_reads_live.md) | A port's last backend read its next connection's bytes |
| [old_backend_resets_live](old_backend_resets_live.md) | A port's last backend reset its next connection |
| [old_backup_takes_fleet_back](old_backup_takes_fleet_back.md) | An old backup took the fleet back |
| [old_copy_stops_the_offer](old_copy_stops_the_offer.md) | A balancer that had seen a SYN long ago ignored its peers' copies |
| [old_disk_forgets_drain](old_disk_forgets_drain.md) | A drained backend that booted from an old disk took phones |
| [old_disk_waits_for_former_controllers](old_disk_waits_for_former_controllers.md) | A controller with an old disk waits for controllers that left long ago |
| [old_disks_undo_requests](old_disks_undo_requests.md) | After a boot from old disks, a restore gets the order of requests wrong |
| [old_drain_cut_short](old_drain_cut_short.md) | A new deadline cut short a drain that 0.3.0 began |
| [old_gate_after_finish](old_gate_after_finish.md) | A 0.5.0 gate that joined a fleet in format 2 read as healthy |
| [old_last_disk_splits_store](old_last_disk_splits_store.md) | A last disk on 0.4.0 split the store in mid-upgrade |
| [old_record_resets_containers_calls](old_record_resets_containers_calls.md) | Old records reset a container's calls |
| [old_removal_spoils_a_drain](old_removal_spoils_a_drain.md) | A removal that was called off in a lost history spoils a later drain or apply |
| [old_set_closes_a_service](old_set_closes_a_service.md) | An old set closes a service whose removal was called off |
| [old_set_undoes_a_new_start](old_set_undoes_a_new_start.md) | An unlisted balancer's old set undoes what a new founding was asked |
| [old_splice_misses_reject](old_splice_misses_reject.md) | An old connection's phone is not told that the firewall has rejected it |
| [old_store_resets_returned_backend](old_store_resets_returned_backend.md) | A store from old disks reset the phones of a backend that had been added again |
| [older_gate_leaves_own_calls_hanging](older_gate_leaves_own_calls_hanging.md) | Going back to an older gate leaves the host's own calls hanging |
| [one_address_shuts_every_service](one_address_shuts_every_service.md) | One address that a gate cannot take shuts all its services |
| [one_boot_passes_for_a_power_cut](one_boot_passes_for_a_power_cut.md) | In a small pool, one boot passed for a power cut |
| [one_date_per_backend](one_date_per_backend.md) | A restore leaves out a change that nobody has countermanded |
| [one_fast_clock_erases_blocks](one_fast_clock_erases_blocks.md) | One fast clock of three erases blocks |
| [one_finished_handshake_hides_a_mute_backend](one_finished_handshake_hides_a_mute_backend.md) | A few finished handshakes hid a mute backend |
| [one_id_for_two_gates](one_id_for_two_gates.md) | Two histories give one id to two serving backends, and one's phones hang |
| [one_way_cut_delays_routes](one_way_cut_delays_routes.md) | After a one-way cut, a balancer's routes wait for TCP's backoff |
| [one_way_pool_keeps_a_faulty_server](one_way_pool_keeps_a_faulty_server.md) | A one-way pool whose clients stay kept a faulty server |
| [other_pools_weights_refuse_a_backend](other_pools_weights_refuse_a_backend.md) | Other pools' weights had a backend refused |
| [overfull_set_splits_tables](overfull_set_splits_tables.md) | Balancers built two tables from one version of an overfull set |
| [own_backup_is_called_foreign](own_backup_is_called_foreign.md) | A backup that is taken without a quorum can be refused as another fleet's |
| [own_calls](own_calls.md) | A container loses its calls when its host gets their address |
| [own_calls_end_without_a_route](own_calls_end_without_a_route.md) | Ten seconds without a route end a host's own calls |
| [own_calls_follow_time_wait](own_calls_follow_time_wait.md) | A host's new calls reach the old pool through TIME_WAIT |
| [own_calls_hang_on_a_narrow_way](own_calls_hang_on_a_narrow_way.md) | A host's own long messages hang on a narrow way |
| [own_calls_ignore_routing_rules](own_calls_ignore_routing_rules.md) | A host's own calls ignore its routing rules |
| [own_syn_shuts_phone_out](own_syn_shuts_phone_out.md) | The gate's own SYN shuts a phone out behind a stateful firewall |
| [packet_socket_resets_every_phone](packet_socket_resets_every_phone.md) | A packet socket on a backend reset every phone |
| [partly_cut_balancer_stays](partly_cut_balancer_stays.md) | A balancer that lacks a backend and a detour stays in ECMP |
| [passed_syns_overrun_slow_start](passed_syns_overrun_slow_start.md) | SYNs that gates pass on overrun a slow start |
| [patching_takes_every_balancer_out](patching_takes_every_balancer_out.md) | The patch routine takes every balancer out |
| [patience_on_a_kept_connection](patience_on_a_kept_connection.md) | A request's patience was spent before it was sent |
| [paused_balancer_reads_twice](paused_balancer_reads_twice.md) | A balancer that woke delivered messages again |
| [paused_controller_shortens_a_block](paused_controller_shortens_a_block.md) | A pause shortens a block |
| [paused_gate_answers_after_its_drain](paused_gate_answers_after_its_drain.md) | A paused gate answered repeated SYNs after its drain had succeeded |
| [paused_gate_resets_after_undrain](paused_gate_resets_after_undrain.md) | A gate that was paused went on resetting phones after an `undrain` |
| [phone_that_reboots](phone_that_reboots.md) | A device on lwIP was served only at its first few boots |
| [pools_last_gate_is_not_awaited](pools_last_gate_is_not_awaited.md) | When a pool's last gate fell silent, another pool answered its SYNs |
| [port_pushes_out_spent_cookie](port_pushes_out_spent_cookie.md) | A port's own next 31 connections push out its spent cookie |
| [power_cut_forgets_kept_changes](power_cut_forgets_kept_changes.md) | A power cut forgets which changes to keep |
| [power_cut_hides_a_founding](power_cut_hides_a_founding.md) | After a founding and a power cut, the old fleet's backup undoes later requests |
| [power_cut_lets_phones_in](power_cut_lets_phones_in.md) | Clients must get in after a power cut |
| [power_cut_stops_new_signature](power_cut_stops_new_signature.md) | After a power cut, a rotation never signs the set afresh |
| [previous_phone_resets_accepted](previous_phone_resets_accepted.md) | A previous phone's late packets reset an accepted connection |
| [priority_tags_need_the_process](priority_tags_need_the_process.md) | Frames with a priority tag went through the gate's process |
| [probe_trips_rate_limit](probe_trips_rate_limit.md) | The probe tripped a firewall's rate limit |
| [pushed_out_phone_never_greeted](pushed_out_phone_never_greeted.md) | A phone whose handshake a flood has pushed out is never greeted |
| [queued_syn_meets_host_cookie](queued_syn_meets_host_cookie.md) | No phone is accepted where NFQUEUE meets the kernel's own cookies |
| [queueing_firewall_stalls](queueing_firewall_stalls.md) | Behind a firewall that queues to user space, no handshake was finished |
| [quiet_server_is_left_out_for_good](quiet_server_is_left_out_for_good.md) | One server's stall left the other out |
| [rate_limited_phone_loses_contest](rate_limited_phone_loses_contest.md) | A Linux phone that loses no packet loses its socket in a contest |
| [read_only_folder](read_only_folder.md) | A gate would not start on a read-only disk |
| [reading_firewall_spoils_late_ack](reading_firewall_spoils_late_ack.md) | A firewall that reads packets spoils the gate's reply to a late answer |
| [ready_before_taking_over](ready_before_taking_over.md) | A restarted balancer asks for traffic that its predecessor's program then forwards |
| [ready_check_asks_another_backend](ready_check_asks_another_backend.md) | A readiness check asks another backend's server |
| [ready_check_changes_its_url](ready_check_changes_its_url.md) | A ready check asks for another URL than it was given |
| [ready_check_over_ipv6](ready_check_over_ipv6.md) | A ready server failed its check over IPv6 |
| [rebalance_counts_phones_that_have_left](rebalance_counts_phones_that_have_left.md) | A rebalance went by spared connections that had ended |
| [rebalance_empties_a_backend_for_a_draining_service](rebalance_empties_a_backend_for_a_draining_service.md) | A rebalance reset an even service to make up for connections that it spared |
| [rebalance_gives_up_by_count](rebalance_gives_up_by_count.md) | A rebalance that was nearly done said that closing does not help |
| [rebalance_gives_up_while_it_gains](rebalance_gives_up_while_it_gains.md) | A rebalance gave up after a backend was added |
| [rebalance_resets_a_draining_service](rebalance_resets_a_draining_service.md) | A rebalance reset clients that could not dial again |
| [rebalance_resets_backend_under_its_share](rebalance_resets_backend_under_its_share.md) | A rebalance reset clients on a backend that was far under its share |
| [rebalance_says_even_after_a_split](rebalance_says_even_after_a_split.md) | A rebalance of a split service said "even" too soon |
| [reboot_after_split_tells_nobody](reboot_after_split_tells_nobody.md) | A reboot reset nobody in a pool that no service names |
| [reboot_reads_twice](reboot_reads_twice.md) | After a reboot and a flood, first messages were read again |
| [reboot_wedges_a_shrink_in_format_1](reboot_wedges_a_shrink_in_format_1.md) | A reboot during a shrink in format 1 stops changes for good |
| [reboot_with_many_blocks_stops_changes](reboot_with_many_blocks_stops_changes.md) | With a large store, one reboot stops changes for tens of seconds |
| [rebooted_pool_gets_no_clients](rebooted_pool_gets_no_clients.md) | A service whose only backend rebooted took no clients without a quorum |
| [rebooted_router_gets_no_routes](rebooted_router_gets_no_routes.md) | A router that has rebooted never gets the service's routes again |
| [redirect_to_same_port_resets_phones](redirect_to_same_port_resets_phones.md) | NAT that keeps the port resets every phone, and passes for healthy |
| [redirected_container_call_hangs](redirected_container_call_hangs.md) | A container's call hangs if its host redirects it to a proxy |
| [refounding_meets_old_member](refounding_meets_old_member.md) | An old member took its seat in a new cluster |
| [refused_merge_is_silent](refused_merge_is_silent.md) | A merge that is refused drops acknowledged adds |
| [relaying_strands_containers_calls](relaying_strands_containers_calls.md) | Relayed replies never reach the host's own containers |
| [reload_hides_wrong_flow_key](reload_hides_wrong_flow_key.md) | A reload hid a wrong flow key |
| [remembered_syns_collide](remembered_syns_collide.md) | Two SYNs that hashed alike pushed each other out of memory |
| [removal_restarts_deadline](removal_restarts_deadline.md) | Restarts began a dead backend's deadline again |
| [remove_passes_a_wrong_address](remove_passes_a_wrong_address.md) | `remove --wait` passes a mistyped address |
| [remove_wait_passes_island](remove_wait_passes_island.md) | `remove --wait` succeeded while an island took phones |
| [removed_host_keeps_its_own_calls](removed_host_keeps_its_own_calls.md) | A host that was removed answered its own calls |
| [removed_never_resets](removed_never_resets.md) | A removed backend's phones were never reset |
| [removed_relayed_backend_tells_nobody](removed_relayed_backend_tells_nobody.md) | A forced removal reset nobody if the backend's replies were relayed |
| [removing_port_65535_hangs_phones](removing_port_65535_hangs_phones.md) | Removing port 65535 hangs its IPv6 phones |
| [repeated_drain_evicts_a_backend](repeated_drain_evicts_a_backend.md) | Repeating a drain evicted a backend that was switched off |
| [repeated_remove_drops_lost_member](repeated_remove_drops_lost_member.md) | A repeated `remove` dropped a lost member without a drain |
| [repeated_syn_follows_dead_gate](repeated_syn_follows_dead_gate.md) | A repeated SYN goes to a gate that has been dead for over 2 s |
| [repeating_device_skips_bytes](repeating_device_skips_bytes.md) | A socket skipped the first bytes of a device that repeats its numbers |
| [repeats_keep_a_dead_path](repeats_keep_a_dead_path.md) | Repeats that were 3.2 s apart kept to one dead path |
| [replaced_controller_evicts_successor](replaced_controller_evicts_successor.md) | A replaced controller evicted its successor |
| [reply_link_with_smaller_mtu](reply_link_with_smaller_mtu.md) | Long replies were lost on a narrower way out |
| [reprieves_die_with_process_and_folder](reprieves_die_with_process_and_folder.md) | A connected phone was refused once its gate had lost its process and its folder |
| [reset_for_keepalive_ignored](reset_for_keepalive_ignored.md) | A reset in answer to a keepalive was bounced |
| [resets_go_on_after_removal_is_called_off](resets_go_on_after_removal_is_called_off.md) | Resets went on after a service's removal was called off |
| [resized_table_forgets_a_move](resized_table_forgets_a_move.md) | A table that changed size forgot the move before that |
| [restart_after_flood_never_greets](restart_after_flood_never_greets.md) | A gate that restarts after a small flood never greets a waiting phone |
| [restart_beside_a_containers_default_route](restart_beside_a_containers_default_route.md) | A gate that starts beside a default route through a container resets containers' calls |
| [restart_between_key_files](restart_between_key_files.md) | A controller that restarts between two key files refuses every later reload |
| [restart_forgets_island](restart_forgets_island.md) | A restarted controller called a drain on an island a success |
| [restart_forgets_reprieve](restart_forgets_reprieve.md) | A restart of the gate forgot which old cookies were still good |
| [restart_forgets_unlisted_island](restart_forgets_unlisted_island.md) | A restarted controller forgot an unlisted balancer's island |
| [restart_hides_a_dead_bfd](restart_hides_a_dead_bfd.md) | A restart made a balancer without BFD pass for one with traffic |
| [restart_loses_gate_with_shut_control_port](restart_loses_gate_with_shut_control_port.md) | A balancer that detours loses a gate whose control port is shut |
| [restart_withdraws_the_rest](restart_withdraws_the_rest.md) | One balancer's restart withdrew all the others |
| [restarted_balancer_forgets_passed_syns](restarted_balancer_forgets_passed_syns.md) | A balancer's restart let two backends answer a SYN that had been passed on |
| [restarts_keep_claims](restarts_keep_claims.md) | Each restart gave every old claim a new hour |
| [restore_drops_log](restore_drops_log.md) | A restore dropped most of the log |
| [restore_finishes_an_upgrade](restore_finishes_an_upgrade.md) | A restore can finish an upgrade that nobody finished |
| [restore_outruns_the_balancers_set](restore_outruns_the_balancers_set.md) | A restore gives up on a set that is still arriving |
| [restore_overrules_silent_balancer](restore_overrules_silent_balancer.md) | A restore overrules a silent balancer |
| [restore_refused_when_needed](restore_refused_when_needed.md) | A restore was refused when it was needed |
| [restore_skips_backends](restore_skips_backends.md) | A restore succeeds without what only the backup has |
| [restore_undoes_later_apply](restore_undoes_later_apply.md) | An older backup overrules a later `apply` |
| [restore_undoes_later_requests](restore_undoes_later_requests.md) | A restore undid later requests |
| [restore_undoes_stamps](restore_undoes_stamps.md) | An old backup switches stamps back |
| [restore_undoes_unblock](restore_undoes_unblock.md) | An older copy brings back a block that was lifted |
| [restore_undoes_undrain](restore_undoes_undrain.md) | A restore undoes an undrain that altered nothing |
| [restored_disk_votes](restored_disk_votes.md) | A restored disk voted at once |
| [retired_balancer_stays_trusted](retired_balancer_stays_trusted.md) | A retired balancer's address stayed trusted |
| [retired_key_keeps_a_lost_drain](retired_key_keeps_a_lost_drain.md) | A gate went on obeying a lost drain whose key was retired |
| [retired_pool_relays_no_replies](retired_pool_relays_no_replies.md) | A restarted gate whose pool no service named relayed nothing |
| [retiring_takes_every_gate](retiring_takes_every_gate.md) | Retiring one backend takes every gate away |
| [retry_makes_deadline_late](retry_makes_deadline_late.md) | A command's own retries made a deadline late |
| [retry_shortens_another_drain](retry_shortens_another_drain.md) | A retry cut another request's drain short |
| [returning_backend_answers_twice](returning_backend_answers_twice.md) | A backend that returned answered SYNs that another had answered |
| [returning_balancer_skips_a_table](returning_balancer_skips_a_table.md) | A balancer that skipped a table let two backends answer |
| [returning_gate_is_overruled](returning_gate_is_overruled.md) | A drain that only its gate has is lost if the gate returns after the recovery |
| [reused_id_strays](reused_id_strays.md) | A crashed backend's packets went to its successor |
| [reused_port_meets_time_wait](reused_port_meets_time_wait.md) | A hardened backend hung a phone whose port was in TIME_WAIT |
| [reused_port_sticks_to_ill_backend](reused_port_sticks_to_ill_backend.md) | A phone that dialled again from the same port never left an ill backend |
| [reused_ports_skew_shares](reused_ports_skew_shares.md) | Reused ports put a share over 10% off |
| [reverse_path_check_hangs_containers_ipv6_calls](reverse_path_check_hangs_containers_ipv6_calls.md) | A reverse-path check hangs a container's IPv6 calls |
| [reverse_path_rule_drops_phones](reverse_path_rule_drops_phones.md) | A firewall's reverse-path rule drops every new phone |
| [revoked_token_comes_back](revoked_token_comes_back.md) | A revoked token comes back |
| [rotation_check_misses_signing_key](rotation_check_misses_signing_key.md) | The rotation's check missed the signing key |
| [rotation_keeps_old_control_key](rotation_keeps_old_control_key.md) | An interrupted rotation keeps the old control key |
| [rotation_skips_a_node](rotation_skips_a_node.md) | A rotation's next step does not check the last |
| [rotation_without_a_quorum](rotation_without_a_quorum.md) | A rotation without a quorum leaves a set that no node accepts |
| [rotation_without_new_signature](rotation_without_new_signature.md) | A rotation by restarts left the old signature |
| [rounded_window_deadlocks](rounded_window_deadlocks.md) | A spliced connection deadlocks when its phone uploads while its server writes |
| [route_through_a_container_resets_calls](route_through_a_container_resets_calls.md) | A default route through a container resets containers' calls |
| [routed_container_meets_wrong_pool](routed_container_meets_wrong_pool.md) | A routed container's call reaches the wrong pool |
| [router_link_is_not_measured](router_link_is_not_measured.md) | Phones hung behind a router's link that lost large packets |
| [same_isn_locked_out](same_isn_locked_out.md) | A device with a fixed first number was locked out |
| [scoped_token_bars_the_way_back](scoped_token_bars_the_way_back.md) | A team's token stopped a controller that went back to 0.5.0 |
| [scoped_token_is_unlimited_in_format_1](scoped_token_is_unlimited_in_format_1.md) | A service's token has no limit in format 1 |
| [second_backup_erases_the_first](second_backup_erases_the_first.md) | A recovery that is run again writes an empty backup over the good one |
| [second_capped_pool_strands_phones](second_capped_pool_strands_phones.md) | A burst still stranded phones beside a second capped pool, or a dead backend with no cap |
| [second_link_needs_the_process](second_link_needs_the_process.md) | Packets that came by a second link needed the gate's process |
| [second_migration_resets_phones](second_migration_resets_phones.md) | A second migration resets a backend's phones |
| [second_offer_is_passed_over](second_offer_is_passed_over.md) | While a balancer is down, only the first returning gate's set is merged |
| [second_rebalance_does_not_wait](second_rebalance_does_not_wait.md) | A second rebalance did not wait if it met another controller |
| [second_reboot_forgets_handshake](second_reboot_forgets_handshake.md) | After two reboots, a phone that had not been accepted is never told |
| [second_segment_follows_silent_gate](second_segment_follows_silent_gate.md) | A reused port's first flight followed a silent gate's entry |
| [second_service_breaks_old_router_file](second_service_breaks_old_router_file.md) | "Add a second service" broke the router's file on an upgraded fleet |
| [second_services_replies_stay_lost](second_services_replies_stay_lost.md) | A second service's lost replies were never relayed |
| [second_syn_stops_reboot_resets](second_syn_stops_reboot_resets.md) | A SYN that two backends had answered stopped resets after a reboot |
| [second_upgrade_drops_a_port](second_upgrade_drops_a_port.md) | A second upgrade dropped a port |
| [served_counter_goes_backwards](served_counter_goes_backwards.md) | A gate's counter of served connections falls |
| [server_bound_to_device](server_bound_to_device.md) | The gate's process saw no socket that is bound to a device |
| [server_that_fails_the_largest_network_stays](server_that_fails_the_largest_network_stays.md) | A server that hung up on one large network stayed in |
| [service_wait_says_nothing_changed](service_wait_says_nothing_changed.md) | `service remove --wait` said that nothing had changed |
| [shared_address_call_meets_wrong_pool](shared_address_call_meets_wrong_pool.md) | A backend's call to another service is answered by its own host |
| [shared_loss_moves_balancers](shared_loss_moves_balancers.md) | A loss that all balancers shared moved them in and out of ECMP |
| [short_calls_deafen_a_translated_call](short_calls_deafen_a_translated_call.md) | Short calls made a host's idle translated calls deaf |
| [short_cut_lets_two_backends_answer](short_cut_lets_two_backends_answer.md) | A short cut let two backends answer one SYN |
| [shrinking_in_format_1](shrinking_in_format_1.md) | Before an upgrade is finished, dropped controllers go on taking changes |
| [shrinking_loses_acknowledged_changes](shrinking_loses_acknowledged_changes.md) | Shrinking to one controller loses a change |
| [shrunk_buffer_backs_off](shrunk_buffer_backs_off.md) | A phone without timestamps backs off once its server has shrunk its buffer |
| [shrunk_buffer_shuts_window](shrunk_buffer_shuts_window.md) | A spliced phone stops sending once its server has shrunk its buffer |
| [shut_control_port_stops_resets](shut_control_port_stops_resets.md) | A rebooted backend whose control port is shut resets nobody |
| [silent_drops_fill_the_cap](silent_drops_fill_the_cap.md) | Clients that a server drops silently fill its cap |
| [silent_gate_draws_next_call](silent_gate_draws_next_call.md) | A port's next connection followed the entry of a silent gate |
| [silent_gate_stops_resets](silent_gate_stops_resets.md) | One silent gate stops the resets of phones without stamps |
| [silent_gate_stops_stamped_resets](silent_gate_stops_stamped_resets.md) | One silent gate stopped the resets of stamped phones |
| [silent_gates_entry_strays](silent_gates_entry_strays.md) | A new connection followed a silent gate's entry |
| [silent_socket_draws_a_reset](silent_socket_draws_a_reset.md) | A gate could answer a segment of a live socket with a RST |
| [simulated_balancer_loses_its_blocks](simulated_balancer_loses_its_blocks.md) | The simulation's balancer lost its blocks with a set that came without them |
| [slow_clock_makes_the_old_store_the_latest](slow_clock_makes_the_old_store_the_latest.md) | A slow clock made a store that was given up pass for the latest |
| [slow_lone_controller_refounds](slow_lone_controller_refounds.md) | A lone controller that was short of CPU founded etcd again and again |
| [slow_move_resets_phone](slow_move_resets_phone.md) | A phone that speaks while its socket is being moved is reset, now only if it was timing out and the gate's process was down |
| [slow_pool_shuts_a_sound_one](slow_pool_shuts_a_sound_one.md) | A slow one-way pool had a sound one left out |
| [slow_readers_block_metrics](slow_readers_block_metrics.md) | One host stopped a node's scrapes |
| [small_load_unit_is_ignored](small_load_unit_is_ignored.md) | Every load under 0.002 read alike |
| [small_receive_buffer_stalls](small_receive_buffer_stalls.md) | Uploads to a server with a tiny receive buffer crawled |
| [small_segment_size](small_segment_size.md) | A phone that asked for small segments got large ones |
| [small_wrong_answers](small_wrong_answers.md) | Request ids misled a restore and a dry run |
| [smaller_receive_buffer](smaller_receive_buffer.md) | A server that shrank its receive buffer hung a phone |
| [source_routes_ignored](source_routes_ignored.md) | Replies ignored the host's rules for the service's address |
| [split_from_a_stopped_pool_delays_clients](split_from_a_stopped_pool_delays_clients.md) | Clients wait when a pool is switched off just after a split |
| [split_hangs_a_routed_containers_calls](split_hangs_a_routed_containers_calls.md) | A split from 0% hangs a routed container's calls |
| [split_lets_two_backends_answer](split_lets_two_backends_answer.md) | A change of pools let two backends answer one SYN |
| [split_of_a_removed_service_reads_as_no_change](split_of_a_removed_service_reads_as_no_change.md) | A split of a service that was being removed read as no change |
| [split_segment_hides_damage](split_segment_hides_damage.md) | A balancer gives damaged bytes a new checksum |
| [split_strands_silent_phone](split_strands_silent_phone.md) | A split strands a phone whose last ACK was lost |
| [split_to_a_drained_canary](split_to_a_drained_canary.md) | A split to a drained canary was accepted |
| [split_to_an_untried_pool](split_to_an_untried_pool.md) | A split can go to a pool whose servers do not listen |
| [spread_goes_on_after_it_is_called_off](spread_goes_on_after_it_is_called_off.md) | A spread went on after it was called off |
| [stale_backup_looks_good](stale_backup_looks_good.md) | A stale backup looked good |
| [stale_detour_outlives_cut](stale_detour_outlives_cut.md) | A silent gate's detour outlived its relay |
| [stale_entry_stalls](stale_entry_stalls.md) | An old entry kept a stamped phone from its gate |
| [stale_entry_strays](stale_entry_strays.md) | A crashed backend's packets followed an old entry |
| [stale_poll_keeps_removed_gate](stale_poll_keeps_removed_gate.md) | One stale balancer keeps a removed backend in service |
| [stale_settings_stop_gate](stale_settings_stop_gate.md) | A gate checked its host against settings that no longer held |
| [stamp_count_overruns](stamp_count_overruns.md) | 128 timeouts in a row hung a stamped phone for good |
| [stamp_names_backend](stamp_names_backend.md) | A SYN-ACK's timestamp told backends apart |
| [stamped_acks_block_lookups](stamped_acks_block_lookups.md) | One sender's bounced fakes filled the room for lookups |
| [starved_balancer_loses_passed_syns](starved_balancer_loses_passed_syns.md) | A starved balancer lost the SYNs that gates passed on |
| [status_lacks_ready_column](status_lacks_ready_column.md) | Status did not show which controllers were ready |
| [steady_mute_backend_is_found_late](steady_mute_backend_is_found_late.md) | A backend that lost most replies in a flood was found 2 s later than by 0.6.0 |
| [stopped_balancer_fails_removals](stopped_balancer_fails_removals.md) | `remove --wait` failed with "not an object" |
| [strict_filter_returns](strict_filter_returns.md) | A strict reverse-path filter comes back under a running gate |
| [surplus_syn_finds_no_backend](surplus_syn_finds_no_backend.md) | A SYN that was passed on for the shares' sake was never answered |
| [suspended_host_refuses_changes](suspended_host_refuses_changes.md) | A host that had been suspended misjudged two time limits |
| [syn_beside_reset_misleads_firewall](syn_beside_reset_misleads_firewall.md) | A SYN that raced a RST left a firewall dropping the port's next phone |
| [syn_copy_by_another_balancer](syn_copy_by_another_balancer.md) | A SYN's copy by another balancer reached a second backend |
| [syn_copy_loses_options](syn_copy_loses_options.md) | A SYN's copy got other options than the first |
| [syn_copy_while_gate_is_down](syn_copy_while_gate_is_down.md) | A SYN's copy reaches a second backend while the first gate is down |
| [syn_flood_benchmark_aborts](syn_flood_benchmark_aborts.md) | The SYN flood benchmark stopped at its own check |
| [syn_flood_grows_balancer](syn_flood_grows_balancer.md) | A SYN flood grew a balancer |
| [syn_limit_counts_twice](syn_limit_counts_twice.md) | A firewall's limit on SYNs admits half as many phones as it says |
| [syn_row_shared_name](syn_row_shared_name.md) | Two handshakes could share one entry of the SYN cache |
| [sysctl_resets_phones](sysctl_resets_phones.md) | A sysctl that changed in mid-handshake reset phones |
| [tcx_program_hides_gate](tcx_program_hides_gate.md) | Another program on the fleet's device hides the gate's filter |
| [tcx_program_keeps_new_gate_out](tcx_program_keeps_new_gate_out.md) | A tcx program keeps a restarted gate out of service |
| [tcx_program_on_own_device](tcx_program_on_own_device.md) | A tcx program on one of the gate's own devices hangs connections |
| [time_wait_ignores_repeated_upload](time_wait_ignores_repeated_upload.md) | TIME_WAIT ignores the repeated end of an upload |
| [timed_out_phones_keep_their_places](timed_out_phones_keep_their_places.md) | Connections that time out keep their places under a cap |
| [timeout_leaves_no_grave](timeout_leaves_no_grave.md) | A short `TCP_USER_TIMEOUT` left no grave |
| [tombstones_outgrow_etcd](tombstones_outgrow_etcd.md) | Tombstones outgrew etcd, and the next reboot wedged the store |
| [too_big_is_lost_where_segments_are_split](too_big_is_lost_where_segments_are_split.md) | "Too big" was lost where segments are split |
| [top_and_capture_omit_a_balancer](top_and_capture_omit_a_balancer.md) | `top` and `capture` omit a balancer in silence |
| [transparent_proxy_loses_its_upstream](transparent_proxy_loses_its_upstream.md) | A gate silences a transparent proxy on a host with containers |
| [trial_fills_a_small_disk](trial_fills_a_small_disk.md) | The trial of etcd keeps the room that the real member needs |
| [tunnel_leaves_by_public_link](tunnel_leaves_by_public_link.md) | XDP sent the tunnel out of a public link |
| [two_backends_one_handshake](two_backends_one_handshake.md) | Two backends answered one handshake |
| [two_cookies_one_handshake](two_cookies_one_handshake.md) | A SYN repeated without ECN got another number |
| [two_cores_show_one_handshake](two_cores_show_one_handshake.md) | A firewall resets a phone whose handshake two cores show it |
| [two_of_five_never_rejoin](two_of_five_never_rejoin.md) | Two of five controllers never rejoin |
| [two_servers_read_one_message](two_servers_read_one_message.md) | A crashed backend's successor read its messages |
| [two_uplinks_get_no_xdp](two_uplinks_get_no_xdp.md) | A balancer with two uplinks got no XDP |
| [unaccepted_never_reset](unaccepted_never_reset.md) | A phone that had not been accepted was never told of a deadline or a reboot |
| [unaccepted_outlives_its_slot](unaccepted_outlives_its_slot.md) | A phone that was never accepted is not reset after a reboot, once its slot has moved |
| [unconfirmed_change_gets_200](unconfirmed_change_gets_200.md) | The API answered 200 to a change that was not in force |
| [undrain_after_old_disks](undrain_after_old_disks.md) | After a boot from old disks, an earlier drain can still undo an undrain |
| [undrain_does_not_stop_resets](undrain_does_not_stop_resets.md) | Phones were reset after an acknowledged `undrain` |
| [undrain_hangs_a_routed_containers_calls](undrain_hangs_a_routed_containers_calls.md) | An undrain hangs a routed container's calls |
| [undrain_wait_forgets_a_port](undrain_wait_forgets_a_port.md) | `undrain --wait` forgot a port when the controllers restarted |
| [undrain_wait_passes_bad_build](undrain_wait_passes_bad_build.md) | `undrain --wait` passed a build that served nobody |
| [unheard_half_close_passes_the_cap](unheard_half_close_passes_the_cap.md) | A half-closed connection loses its place under a cap in a short outage |
| [unit_cannot_read_firmware_id](unit_cannot_read_firmware_id.md) | Another machine passed for a reboot when the firmware's id could not be read |
| [unlisted_balancers_never_meet](unlisted_balancers_never_meet.md) | Balancers that no file lists never met |
| [unnumbered_backend_is_blocked](unnumbered_backend_is_blocked.md) | The gate's own setting blocked unnumbered links |
| [unseen_end_passes_for_move](unseen_end_passes_for_move.md) | A connection whose end the gate did not see passes for a moved one, now only while the gate's process is down |
| [unsigned_capture_orders](unsigned_capture_orders.md) | Any node can capture any client's packets |
| [unsigned_time](unsigned_time.md) | Any node can set the clock that lifts blocks |
| [untried_backend_frees_last_server](untried_backend_frees_last_server.md) | A backend that had not tried its server stood in for a port's last one |
| [upgrade_hides_ends](upgrade_hides_ends.md) | A connection that ends in its gate's upgrade passes for a moved one |
| [upgrade_leaves_quiet_servers_out](upgrade_leaves_quiet_servers_out.md) | An upgrade left the older one-way servers out |
| [upgrade_places_syns_apart](upgrade_places_syns_apart.md) | During an upgrade, balancers chose different gates for a dead backend's SYNs |
| [upgrade_stops_backups](upgrade_stops_backups.md) | An upgrade stops backups to the same file |
| [uplink_by_a_rule_loses_own_calls](uplink_by_a_rule_loses_own_calls.md) | A virtual uplink that a rule routes by passes for a container's device |
| [useless_balancer_stays](useless_balancer_stays.md) | A balancer that could deliver nothing stayed in ECMP |
| [viewers_block_operator](viewers_block_operator.md) | Viewers kept the operator out |
| [wait_asks_a_cut_off_controller](wait_asks_a_cut_off_controller.md) | `--wait` believes the one controller that is cut off |
| [view_depends_on_its_past](view_depends_on_its_past.md) | A view that was updated could differ from one that was read afresh |
| [wait_passes_a_dead_server_in_an_idle_pool](wait_passes_a_dead_server_in_an_idle_pool.md) | `undrain --wait` passed a dead server in a pool that no service named |
| [wait_passes_unreachable_backend](wait_passes_unreachable_backend.md) | `--wait` passed a backend that no balancer hears |
| [wait_passes_with_no_balancer_heard](wait_passes_with_no_balancer_heard.md) | `--wait` passed while the controllers heard no balancer |
| [waiting_drains_block_backup](waiting_drains_block_backup.md) | Waiting drains blocked a backup |
| [waiting_hook_posts_after_undrain](waiting_hook_posts_after_undrain.md) | A drain hook whose call was waiting was posted after an undrain |
| [way_back_reopens_a_port](way_back_reopens_a_port.md) | Going back to 0.3.0 and upgrading again opens a removed port |
| [widened_window_backs_off](widened_window_backs_off.md) | An upload to a small buffer backs off until it all but stops |
| [withdrawn_balancer_joins_island](withdrawn_balancer_joins_island.md) | A drain succeeded beside a balancer that had returned unheard |
| [wrong_flow_key_erases_the_store](wrong_flow_key_erases_the_store.md) | One start with a wrong flow key erased the store |
| [wrong_flow_key_hangs_phones](wrong_flow_key_hangs_phones.md) | A start with the wrong flow key hung phones for good |
| [xdp_drops_vlan_tag](xdp_drops_vlan_tag.md) | XDP answered a tagged VLAN without the tag |
| [xdp_on_a_narrow_link](xdp_on_a_narrow_link.md) | XDP sent frames that its own link dropped |
| [xdp_way_is_not_polled](xdp_way_is_not_polled.md) | Polls took another device than XDP's frames |
| [yielding_ends_the_only_detour](yielding_ends_the_only_detour.md) | A balancer yielded to peers that depended on it |
| [yields_to_unrouted_peer](yields_to_unrouted_peer.md) | The last routed balancers withdrew for a peer that no router used |
