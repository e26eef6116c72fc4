use super::*;

#[tokio::test]
async fn a_long_queue_drops_third_copies_and_keeps_releases() {
    let name = Name::new("node").unwrap();
    let identity = rpc::Authority::generate(&name).unwrap().identity(&name, &[]).unwrap();
    let dialer = Dialer::new(Endpoint::new(identity).unwrap());
    let remote = Arc::new(Remote::new(name, Arc::new(dialer)));
    let traffic = Traffic { kind: Kind::Write, urgent: false };
    let unawaited = |question, cost| Job {
        questions: vec![(Fingerprint::of_data(&[]), question)],
        verifies: true,
        round: None,
        cost,
        queued: Instant::now(),
        ticket: 0,
        replies: mpsc::unbounded_channel().0,
    };
    let release = unawaited(Question::Release { flight: 1, abandoned: false }, 7);
    let put = unawaited(Question::Put(1, Packed::from_bytes(Default::default())), QUEUE_BYTES_MAX);
    remote.enqueue(traffic, vec![release, put]);
    assert_eq!(remote.backlog(traffic), 7);
}
