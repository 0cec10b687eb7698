//! Shorthand for operators with one or two inputs and one output.

use crate::{Input, Output, Step, Stream, Watch};

impl<T: Send + 'static> Stream<T> {
    /// An operator of your own on this stream. See [`Notificator`](crate::Notificator) for an example.
    pub fn unary<U: Send + 'static>(
        &self,
        name: &str,
        watch: Watch,
        mut logic: impl FnMut(&mut Input<T>, &mut Output<U>, &mut Step) + Send + 'static,
    ) -> Stream<U> {
        let mut operator = self.scope.operator(name);
        let mut input = operator.input(self, watch);
        let (mut output, stream) = operator.output();
        operator.build(move |step| logic(&mut input, &mut output, step));
        stream
    }

    /// An operator of your own on this stream and `other`.
    pub fn binary<S: Send + 'static, U: Send + 'static>(
        &self,
        other: &Stream<S>,
        name: &str,
        watch: Watch,
        mut logic: impl FnMut(&mut Input<T>, &mut Input<S>, &mut Output<U>, &mut Step) + Send + 'static,
    ) -> Stream<U> {
        let mut operator = self.scope.operator(name);
        let mut first = operator.input(self, watch);
        let mut second = operator.input(other, watch);
        let (mut output, stream) = operator.output();
        operator.build(move |step| logic(&mut first, &mut second, &mut output, step));
        stream
    }
}
