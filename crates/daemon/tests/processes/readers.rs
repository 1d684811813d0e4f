//! A member that can only read.

use crate::station::{Station, code, fleet};
use driftline_node::{Code, Settings};
use serde::de::IgnoredAny;
use serde_json::json;

#[tokio::test]
async fn a_reader_follows_the_text_and_is_refused_every_change_and_a_seat() {
    let [ada] = fleet(["ada"], "one").await;
    let mut guest = Station::new("guest");
    let (ticket, Settings { listen, http, .. }) = (ada.says("invite --read-only"), &guest.settings);
    guest.says(&format!("join {ticket} --name guest --listen {listen} --http {http}"));
    guest.start().await;
    ada.append("2", " two").await.unwrap();
    guest.shows("one two").await;
    guest.says("status --wait");

    std::fs::write(guest.path("notes"), "mine").unwrap();
    for _ in 0..2 {
        assert_eq!(code(guest.append("3", " three").await), Code::ReadOnly);
        for line in ["append new", "edit log", "mv log diary", "rm log", "import notes --force"] {
            guest.refuses(line, "only to read");
        }
        guest.kill();
        guest.start().await;
        guest.shows("one two").await;
    }
    assert!(guest.says("status").contains("can only read") && ada.says("members").contains("read-only"));
    ada.refuses("voters ada guest", "cannot vote");
    ada.refuses("remove ada", "cannot vote");
    let both = json!({"operator": true, "read_only": true});
    assert_eq!(code(ada.client().post::<IgnoredAny>("/v1/fleet/invite", &both).await), Code::Malformed);
    assert_eq!([ada.says("cat log"), guest.says("cat log")], ["one two"; 2]);
}
