//! Conflicts, through the API and the command line.

use crate::station::{code, fleet, until};
use driftline::http::conflicts::{Conflict, Settled};
use driftline::http::documents::Saved;
use driftline_node::problem::Code;
use serde_json::json;

#[tokio::test]
async fn every_command_that_shows_a_garbled_text_warns_of_it_until_it_is_settled() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "Set 45 psi.\n").await;
    let correction = |position: usize, digit: &str| json!({"id": "fix", "patches": [[position, 1, digit]]});
    bo.stop();
    ada.client().post::<Saved>("/v1/docs/log/edits", &correction(4, "5")).await.unwrap();
    ada.stop();
    bo.start().await;
    bo.client().post::<Saved>("/v1/docs/log/edits", &correction(5, "8")).await.unwrap();
    ada.start().await;
    let both_sides = async || {
        let all: Vec<Conflict> = bo.client().get("/v1/conflicts").await.ok()?;
        all.into_iter().find(|conflict| conflict.sides.len() == 2)
    };
    let Conflict { id, position, sides, .. } = until("both sides show", both_sides).await;
    assert_eq!(position, 4);

    for line in ["cat log".into(), format!("export {}", bo.path("files").display())] {
        let said = String::from_utf8(bo.output(&line, "").stderr).unwrap();
        assert!(said.contains(r#"line 1: it reads "58""#) && said.contains(r#"ada had "55""#), "{line}: {said}");
    }
    assert!(bo.says("ls").contains("1 conflict") && bo.says("status").contains("driftline conflicts"));
    assert!(bo.says("conflicts").contains(&id));
    bo.refuses(&format!("conflicts settle {id} --side 3"), "it has 2 wordings");
    assert_eq!(code(bo.client().post::<Settled>("/v1/conflicts/none/settle", &json!({})).await), Code::NoSuchConflict);

    let number = sides.iter().position(|side| side.author == "ada").unwrap() + 1;
    let settle = format!("conflicts settle {id} --side {number}");
    assert!(bo.says(&format!("{settle} --dry-run")).contains("Set [-58-]{+55+} psi."));
    assert_eq!(bo.says("cat log"), "Set 58 psi.\n");
    assert!(bo.says(&settle).contains("Set [-58-]{+55+} psi."));
    ada.shows("Set 55 psi.\n").await;
    ada.reaches("no conflicts", |status| status.conflicts == 0).await;

    ada.refuses(&format!("conflicts reopen {id}"), "does not remember settling it");
    bo.says(&format!("conflicts reopen {id}"));
    ada.shows("Set 58 psi.\n").await;
    ada.reaches("the conflict is back", |status| status.conflicts == 1).await;
}
