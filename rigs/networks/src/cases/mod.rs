//! Each case returns the figure that it held with.

mod addresses;
mod dialling;
mod firewalls;
mod rates;

use crate::world::World;
use anyhow::Result;
use std::time::Duration;

pub type Case = fn(&World) -> Result<String>;

macro_rules! named {
    ($($module:ident::$case:ident),* $(,)?) => {
        &[$((stringify!($case), $module::$case)),*]
    };
}

pub const CASES: &[(&str, Case)] = named![
    rates::a_backup_link_is_used_and_not_flooded,
    rates::a_catch_up_gets_its_share_beside_a_download,
    rates::a_download_does_not_slow_the_uplink,
    rates::a_download_gets_its_share_in_a_short_queue,
    rates::a_longer_route_is_not_taken_for_a_queue,
    rates::an_edit_passes_an_import_after_a_fall_to_a_trickle,
    dialling::a_ship_joins_over_a_narrow_path,
    dialling::a_ship_joins_over_the_narrowest_path,
    dialling::a_paste_crosses_a_path_that_has_narrowed,
    dialling::a_start_gets_through_a_full_modem,
    dialling::dials_do_not_fill_a_modem_that_holds_them,
    dialling::a_sleep_is_not_taken_for_contact,
    dialling::an_hour_alone_is_cheap_and_soon_over,
    addresses::no_ship_is_made_a_relay,
    addresses::status_names_a_name_that_does_not_resolve,
    addresses::status_names_another_ships_address,
    addresses::ipv6_alone_will_do,
    addresses::a_ticket_works_without_hairpin,
    addresses::shipmates_find_each_other_at_new_addresses,
    addresses::shipmates_find_each_other_without_dhcp,
    addresses::a_laptop_that_moves_is_soon_found,
    firewalls::tcp_stands_in_while_udp_is_blocked,
    firewalls::tcp_stands_in_while_udp_passes_one_way,
    firewalls::port_443_alone_will_do,
    firewalls::a_proxy_alone_will_do,
    firewalls::wireguard_without_icmp_will_do,
];

fn wait(seconds: u64) {
    std::thread::sleep(Duration::from_secs(seconds));
}
