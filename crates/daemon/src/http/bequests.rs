//! Keeps this site's [`Bequest`] in a table of the fleet's, and takes in what earlier laptops have left there.

use super::App;
use driftline_node::bill::{Bequest, Order};
use driftline_node::engine::NodeView;
use driftline_node::problem::Problem;
use driftline_protocol::Tables;
use driftline_protocol::api::{Request, Rewrite, Table};
use std::time::Duration;

/// Each line is a site's name, a tab, and JSON.
const TABLE: Table = Table { name: "budgets", folder: None };
/// While the site has a budget, or something has failed.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Other tables can change all the time.
const LEAST_PAUSE: Duration = Duration::from_secs(1);

pub(super) async fn keep(app: App) {
    let Ok(mut tables) = app.engine.follow_tables().await else { return };
    loop {
        let must_look_again = review(&app).await.unwrap_or_else(|problem| problem.status >= 500);
        tokio::time::sleep(LEAST_PAUSE).await;
        tokio::select! {
            changed = tables.changed() => if changed.is_err() { return },
            () = app.link_was_ruled.notified() => {}
            () = tokio::time::sleep(LOOK_EVERY), if must_look_again => {}
        }
    }
}

/// Returns whether the site has a budget.
pub(super) async fn review(app: &App) -> Result<bool, Problem> {
    let (news, rewrite, has_budget) = app.engine.glance(compare).await?;
    if let Some(news) = news {
        app.engine.rule_the_link(Order::Inherit(news.into())).await?;
    }
    if let Some(rewrite) = rewrite {
        app.engine.request(Request::RewriteTables { rewrites: vec![rewrite], needs_operator: false }).await?;
    }
    Ok(has_budget)
}

/// What the bill lacks of the table, what the table lacks of the bill, and whether there is a budget.
fn compare(node: &mut NodeView) -> Result<(Option<Bequest>, Option<Rewrite>, bool), Problem> {
    let (site, mut has, mut remove) = (node.profile.site.clone(), Bequest::default(), Vec::new());
    for line in Tables(&mut node.peer).lines(&TABLE)? {
        let Some(json) = line.text.strip_prefix(&site).and_then(|it| it.strip_prefix('\t')) else { continue };
        // No other site may silence this one.
        if node.ledger()?.roster().get(line.author).is_some_and(|it| it.was_ever_at(&site)) {
            has.merge(&serde_json::from_str(json).unwrap_or_default());
        }
        remove.push(line.text);
    }
    let rewrite = node.bill.bequest(node.clock.wall(), &has).map(|next| {
        let line = format!("{site}\t{}", serde_json::to_string(&next).expect("this is plain data"));
        Rewrite { table: TABLE, remove, add: vec![line], names: Vec::new() }
    });
    Ok((Some(has).filter(|it| node.bill.lacks(it)), rewrite, node.bill.budget().is_some()))
}
