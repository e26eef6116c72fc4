//! The way back to a caller.

use std::marker::PhantomData;

use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::frame::{self, Frame, Sink};
use crate::outbox::Outbox;

pub(crate) enum Route {
    Tcp(Outbox),
    /// To the task that has the call's stream.
    Quic(oneshot::Sender<(Vec<u8>, OwnedSemaphorePermit)>),
}

/// Answers one call, from any thread. If it is dropped unused, as in a panic, the call fails.
pub struct Reply<T> {
    call: u32,
    /// With the request's room, which is kept until the reply has left.
    route: Option<(Route, OwnedSemaphorePermit)>,
    message: PhantomData<fn(T)>,
}

impl Reply<()> {
    pub(crate) fn new(call: u32, route: Route, room: OwnedSemaphorePermit) -> Self {
        Self { call, route: Some((route, room)), message: PhantomData }
    }

    pub(crate) fn of<T>(mut self) -> Reply<T> {
        Reply { call: self.call, route: self.route.take(), message: PhantomData }
    }

    pub(crate) fn refuse(mut self, tag: u32) {
        self.deliver_refusal(tag);
    }
}

impl<T: Serialize> Reply<T> {
    /// Never waits for the caller.
    pub fn send(mut self, message: T) {
        match frame::of(self.call, frame::ANSWERED, &message) {
            Some(frame) => self.deliver(frame),
            None => self.deliver_refusal(frame::TOO_LARGE),
        }
    }
}

impl<T> Reply<T> {
    fn deliver(&mut self, frame: Frame<impl Fn(&mut Sink)>) {
        match self.route.take() {
            Some((Route::Tcp(outbox), room)) => _ = outbox.send(&|sink| frame.write(sink), room),
            Some((Route::Quic(task), room)) => _ = task.send((frame.to_vec(), room)),
            None => {}
        }
    }

    fn deliver_refusal(&mut self, tag: u32) {
        self.deliver(frame::raw(self.call, tag, &[]).expect("an empty payload fits"));
    }
}

impl<T> Drop for Reply<T> {
    fn drop(&mut self) {
        self.deliver_refusal(frame::FAILED);
    }
}
