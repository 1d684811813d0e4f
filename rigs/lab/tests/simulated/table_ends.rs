//! A reader of a table is handed only what has been appended, unless anything else has changed.

use driftline_lab::fleet::Fleet;
use driftline_protocol::Tables;
use driftline_protocol::api::{Request, Rewrite, Table, TableEnd};

const STOCK: Table = Table { name: "stock", folder: None };

fn rewrite(fleet: &mut Fleet, peer: usize, remove: &[&str], add: &[&str]) {
    let [remove, add] = [remove, add].map(|lines| lines.iter().map(|&it| it.into()).collect());
    let rewrites = vec![Rewrite { table: STOCK, remove, add, names: Vec::new() }];
    fleet.ask(peer, &Request::RewriteTables { rewrites, needs_operator: false }).unwrap().unwrap();
    fleet.settle();
}

#[test]
fn only_appended_lines_are_read_again() {
    let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], "");
    let read = |fleet: &mut Fleet, end| {
        let (lines, end) = fleet.inspect(base, |it| Tables(it).lines_after(&STOCK, end).unwrap()).unwrap()?;
        Some((Vec::from_iter(lines.into_iter().map(|(line, _)| line.text)), end))
    };
    rewrite(&mut fleet, base, &[], &["fuel", "rope"]);
    let (_, end) = read(&mut fleet, TableEnd::default()).unwrap();
    rewrite(&mut fleet, ship, &[], &["café"]);
    let (lines, end) = read(&mut fleet, end).unwrap();
    assert_eq!(lines, ["café"]);
    rewrite(&mut fleet, base, &["café"], &["cafe"]);
    assert_eq!(read(&mut fleet, end), None);
}
