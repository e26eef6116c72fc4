# A guest that did not shut down held up other moves

The manual admitted it, and a model wrote the case.

**How it showed.** With one place for moves, a second move stayed queued behind a guest that ignored its shutdown.

**Cause.** A move kept its place until its launch.

**Fix.** It gives the place up once its guests have taken 10 s.

**Test.** The case of this name.

**Cost.** More launches than the limit can overlap if many slow guests stop at once.
