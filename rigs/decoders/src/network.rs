//! What one peer hears from another. It goes to a whole running peer, so every layer decodes it and acts on it.

use crate::fleet::{Machine, PAST, Running, step_together};
use crate::{Target, parts};
use driftline_protocol::fuzzing::Heard;
use driftline_protocol::network::Channel;

/// Which meeting, and then packets, each after the number of steps that pass before it.
pub const PACKETS: Target = Target { name: "packets", run: hear_packets, seeds: packets };

/// Which meeting, and then a link's messages and the council's, each after its kind and its number of steps.
pub const MESSAGES: Target = Target { name: "messages", run: hear_messages, seeds: messages };

/// How long the real exchanges are that become seeds.
const SEED_STEPS: [usize; 3] = [12, 60, 400];
const MOST_STEPS: usize = 600;
const WAYS: [Heard; 3] = [Heard::OnLink(Channel::Live), Heard::FromCouncil, Heard::OnLink(Channel::Bulk)];

/// Each is a listener and a speaker.
fn meetings() -> [[&'static Machine; 2]; 6] {
    let ([first, second], ship, newcomer) = (&PAST.base, &PAST.ship, &PAST.newcomer);
    [[first, second], [second, first], [first, ship], [ship, first], [first, newcomer], [newcomer, first]]
}

/// Plays each meeting for real. `listen` delivers what the speaker sends in one step, and returns what to note of it.
fn record(
    start: fn(&[&Machine; 2]) -> [Running; 2],
    listen: impl Fn(&mut [Running; 2], Vec<Vec<u8>>) -> Vec<Vec<u8>>,
) -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (number, meeting) in meetings().iter().enumerate() {
        let (mut peers, mut heard, mut quiet_steps) = (start(meeting), Vec::new(), 0u8);
        for step in 1..=SEED_STEPS[SEED_STEPS.len() - 1] {
            let [listener, speaker] = &mut peers;
            if step % 40 == 10 {
                speaker.edit();
            }
            let sent = speaker.step().into_iter().filter(|(to, _)| *to == listener.key).map(|(_, bytes)| bytes);
            let sent = sent.collect();
            for bytes in listen(&mut peers, sent) {
                heard.push(parts::chosen(std::mem::take(&mut quiet_steps).into(), &bytes));
            }
            let [listener, speaker] = &mut peers;
            for (_, bytes) in listener.step().into_iter().filter(|(to, _)| *to == speaker.key) {
                speaker.peer.handle_packet(speaker.now, listener.key, &bytes);
            }
            quiet_steps = quiet_steps.saturating_add(1);
            if SEED_STEPS.contains(&step) && !heard.is_empty() {
                seeds.push(parts::chosen(number, &parts::join(heard.clone())));
            }
        }
    }
    seeds
}

/// Gives each part to `hear` at its time, and then reads all that the listener has.
fn replay(mut listener: Running, input: &[u8], mut hear: impl FnMut(&mut Running, &[u8])) -> bool {
    let mut steps_left = MOST_STEPS;
    for (&steps, bytes) in parts::split(input).filter_map(<[u8]>::split_first) {
        let steps = usize::from(steps).min(steps_left);
        steps_left -= steps;
        (0..steps).for_each(|_| drop(listener.step()));
        hear(&mut listener, bytes);
    }
    (0..3).for_each(|_| drop(listener.step()));
    listener.edit();
    listener.step();
    let mut inspector = listener.peer.inspect().expect("the disk is sound");
    inspector.names().into_iter().flatten().for_each(|name| drop(inspector.peek(&name)));
    inspector.counts().all(|(name, _)| name != "garbage on a link")
}

fn hear_packets(input: &[u8]) -> bool {
    let meetings = meetings();
    let ([listener, speaker], packets) = parts::choose(&meetings, input);
    replay(listener.start(), packets, |it, bytes| it.peer.handle_packet(it.now, speaker.config.profile.key, bytes))
}

fn packets() -> Vec<Vec<u8>> {
    record(|meeting| meeting.map(Machine::start), deliver)
}

fn deliver([listener, speaker]: &mut [Running; 2], packets: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    packets.iter().for_each(|bytes| listener.peer.handle_packet(listener.now, speaker.key, bytes));
    packets
}

/// The two, at the moment that the listener has a link, and has heard nothing on it.
fn linked(meeting: &[&Machine; 2]) -> [Running; 2] {
    let mut peers = meeting.map(Machine::start);
    while !peers[0].peer.has_link() {
        assert!(peers[0].now.micros < 60_000_000, "they never met");
        step_together(&mut peers);
        peers[0].peer.overhear_until_linked();
    }
    peers
}

fn hear_messages(input: &[u8]) -> bool {
    let meetings = meetings();
    let (meeting, messages) = parts::choose(&meetings, input);
    let [listener, _] = linked(meeting);
    replay(listener, messages, |listener, bytes| {
        let (kind, bytes) = parts::choose(&WAYS, bytes);
        listener.peer.inject(*kind, bytes);
    })
}

fn messages() -> Vec<Vec<u8>> {
    record(linked, |peers, packets| {
        deliver(peers, packets);
        let number = |kind| WAYS.iter().position(|&way| way == kind).expect("all are listed");
        peers[0].peer.overhear().into_iter().map(|(kind, bytes)| parts::chosen(number(kind), &bytes)).collect()
    })
}
